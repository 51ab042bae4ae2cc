# S921: `rollback --keep-patches` evicted the good version

A tester, which was a model, found it in the fix of W650. No release has it.

**How it showed.** After a good push, a bad one and two patches, that rollback left no version without the patches.

**Cause.** The two further versions that are kept were the newest, and those belonged to the rejected push.

**Fix.** Versions of the served push come first. A plain rollback then undoes the patches that were taken over, all at once.

**Test.** `KeptVersionsTest.theGoodVersionStaysKeptBeneathThePatchesThatItTookOver`.

**Cost.** None.
