# W654: after a restore, a run that the backup lacked was skipped

A tester, which was a model, found it on release 0.4.0.

**How it showed.** A patch was run again with its `--id` after `tarn restore`. It exited with 0 and changed nothing.

**Cause.** A restore left the list of served runs as it was.

**Fix.** An export names its version, and serving it forgets the later runs. If a restored backup names none, or is another dataset's, a rerun fails and asks for another id. Rolling the restore back doesn't bring the forgotten ids back.

**Test.** `RestoredPushTest.onlyTheRunsThatABackupLacksCountAgain` and `aRunIsRefusedIfNothingTellsWhetherTheBackupHasIt`.

**Cost.** One field in exports, and two in the state from control format 5 on.
