# W650: after a patch, the runbook's rollback kept the bad push

A tester, which was a model, found it on release 0.4.0.

**How it showed.** `tarn rollback` said that it served the previous push, but had only undone a good patch.

**Cause.** A rollback undoes the latest version of either kind, and the message and the runbook didn't tell them apart. No command undid a push beneath its patches.

**Fix.** The command says what it undid. With `--keep-patches` it serves the previous push beneath the served patches, and the runbook prescribes that. The plain command keeps the meaning that the guide to patches gave it.

**Test.** `WayBackIT.aRollbackSaysWhatItUndidAndCanKeepThePatches` and `KeptVersionsTest.theGoodPushComesBackBeneathThePatchesOfTheDay`.

**Cost.** One field in the command, from control format 5 on.
