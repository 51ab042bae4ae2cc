# S885: `--as-of now` undid a write that was newer than its file, if another push came between

**Found by** a tester, a model, who tried to break the fix of [S610](S610-as-of-now-hides-writes.md).

**Cause.** The search began at the served push's cut.

**Fix.** It begins at the stream's trim.

That left writes which are trimmed below the served cut, and patches from after the file. Comparing the file's time with their as-of times would refuse every repeat of a push as of now.
So such a push records its input's time in its manifest, erring early. A full push stops if it would drop a patch whose input is newer than its own, or if the served push's input is newer and the stream is trimmed.
A push without that record is as new as its as-of time.

A patch reads the keys of the served patches that are newer than its input, and stops if it has one of them. Separate jobs that patch different keys still pass.
It also stops over a full push of newer data, which speaks of every key. A full push that gave no as-of time has data of unknown age, and stops no patch.

**Cost.** The command may read more, up to the same limit. A patch also reads newer patches from the log, and stops if their keys' hashes don't fit its heap. The manifest has a new field, which older programs ignore.

**Test.** `OvertakenInputIT`. Its cases of a patch and of a trim failed before.

The tests of the latest fix fail at `890358b6`, which lacks it.

**Open.** A tester, a model, found that an old patch still passes if it gives no `--as-of`, over a full push as of a cut, or if the newer patch is still held. `OpenLoadsIT.aPatchOfOldFilesThatGivesNoTimeReplacesNoNewerRow` shows the first, and is expected to fail.
