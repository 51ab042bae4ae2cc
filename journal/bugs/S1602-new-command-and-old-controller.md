# S1602: with controllers of 0.5.0, a new command's undated push went by the stored rewind

**Found by** a tester, a model, in the [fix of S1502](../fixed-as-of.md).

**Cause.** The guard of 0.5.0 was in the command, and the new one only in the controllers. That mix had neither.

**Fix.** `PushJob` asks the fold's own two questions, in `UndatedPushes`, before it begins.

**Test.** [A script](../trials/bugs/S1502-stored-rewind.py) with `OLD_NODES=1`. It needs release 0.5.0, and no test of the build has that mix.
