# W652: a plain rollback of a group's first rollout emptied its datasets

A tester, which was a model, found it on release 0.4.0.

**How it showed.** After `group create`, the first rollout and `tarn rollback GROUP`, no key was left.

**Cause.** A push got a way back if the version before had an identity, and a group gives one to an empty version.

**Fix.** The rule asks whether that version has layers or a stream.

**Test.** `GroupRulesTest.onlyARollbackByNameEmptiesTheMembers`.

**Cost.** None.
