# S885: `--as-of now` undid a write that was newer than its file, if another push came between

**Found by** a tester, a model, who tried to break the fix of [S610](S610-as-of-now-hides-writes.md).

**Cause.** The search began at the served push's cut.

**Fix.** It begins at the stream's trim.

**Still open.** Writes that are trimmed below the served cut aren't seen, and neither is a patch from after the file. Comparing the file's time with the served version's as-of time would refuse every
repeat of a push as of now. Recording each push's input time should tell those apart, and was not tried.

**Cost.** The command may read more, up to the same limit.

**Test.** `OvertakenInputIT`. Its test of a patch is expected to fail.
