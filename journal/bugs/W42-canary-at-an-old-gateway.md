# W42: a gateway of 0.1.0 served another region's canary

**Found by** a tester, a model.

**How it showed.** Once its region was drained, its reads went to the canary's region, and moved to the canary.

**Cause.** Its requests can't say that they come from abroad, and were taken for local.

**Fix.** They are taken for foreign. Such a client sees no canary, in the canary's own region either.

**Test.** `CodecTest.aClientThatCannotSayWhereItIsCountsAsAbroad`.

**Rerun.** Its script no longer shows it, in one run at 0a32bc90.
