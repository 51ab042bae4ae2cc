# S885: `--as-of now` undid a write that was newer than its file, if another push came between

**Found by** a tester, a model, who tried to break the fix of [S610](S610-as-of-now-hides-writes.md).

**Cause.** The search began at the served push's cut.

**Fix.** It begins at the stream's trim.

That left writes which are trimmed below the served cut, and patches from after the file. Comparing the file's time with their as-of times would refuse every repeat of a push as of now.
So such a push records its input's time in its manifest, erring early. A full push stops if it would drop a patch whose input is newer than its own, or if the served push's input is newer and the stream is trimmed.
A push without that record is as new as its as-of time.

**Not checked.** A patch of old files over a newer patch or push. Separate jobs ordinarily patch different keys, and the command doesn't read other layers' keys.

**Cost.** The command may read more, up to the same limit. The manifest has a new field, which older programs ignore.

**Test.** `OvertakenInputIT`. Its cases of a patch and of a trim failed before.
