# H905: a few large Redis pipelines at once got thousands of errors

**Found by** a tester, a model.

**How it showed.** Six pipelines of 7 MB got about 5,000 `OVERLOADED` at a gateway of 250 MB.

**Cause.** The fix of S625 read ahead until the budget was full, and then took a caller whom it couldn't read for gone.

**Fix.** It reads ahead only into half the budget, and goes on writing if it can't. A caller counts as gone only after the gateway itself has stood still.

**Cost.** A close behind a pipeline that found no room stayed hidden, until the gateway learned to read on into a file (S625).

**Test.** `LateChangesTest.aCallerWhosePipelineFindsNoRoomDoesNotCountAsGone`.
