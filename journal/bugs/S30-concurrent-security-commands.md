# S30: a removed user kept reading

**Found by** a tester, a model: one that tested the operator's tools of 25da43d9.

**How it showed.** `security remove` beside `security user` exited with 0, and the user was back in `access.json`.

**Cause.** Each command read, changed and renamed the file with no lock.

**Fix.** Each holds a lock on a file in the folder.

**Cost.** None.

**Test.** `SecurityChangesIT`.

**Rerun.** Its script no longer shows it, in one run without its variants.
