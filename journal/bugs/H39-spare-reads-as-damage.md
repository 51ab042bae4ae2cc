# H39: a push over a spare made a sound server report damage

**Found by** a tester, a model, by reading.

**How it showed.** A read of a growing base failed as damaged. The script is a race, and had not shown it; the test does.

**Cause.** The reader buffered past what had been written. A new file ends there, but a spare gives zeros, which stayed in the
buffer when the blocks came.

**Fix.** Both the buffered and the direct reader stop at what is written.

**Cost.** None.

**Test.** A case in `BaseTest`, which failed before the fix. It covers the buffered reader alone.

**Rerun.** Its script did not show it in one run at 0a32bc90. That proves little, since it has passed on unfixed code too.
