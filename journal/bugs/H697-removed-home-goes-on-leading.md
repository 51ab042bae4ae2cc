# H697: a home that is removed goes on leading the whole stream

**Found by** a tester, a model, in release 0.4.0.

**Cause,** by reading. `Auditor.leadFromHome` reorders the copies only for a home that is set.

**Fix.** If one region leads all partitions of a stream without a home, each gets the leading region that a new stream's would have.

**Test.** `OutagesIT.allRegionsLeadOnceTheHomeIsRemoved`, which was expected to fail before.
