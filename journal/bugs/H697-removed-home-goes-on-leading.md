# H697: a home that is removed goes on leading the whole stream

**Found by** a tester, a model, in release 0.4.0.

**Cause,** by reading. `Auditor.leadFromHome` reorders the copies only for a home that is set.

**Open.** No fix has been tried.

**Test.** `OutagesIT.allRegionsLeadOnceTheHomeIsRemoved`, which is expected to fail.
