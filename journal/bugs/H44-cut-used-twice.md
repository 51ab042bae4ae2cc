# H44: a cut couldn't be used twice before the first write

**Found by** a tester, a model: report members.md.

**How it showed.** The second push as of one `tarn cut` was refused as older than the current version.

**Cause.** On a dataset without streamed writes the controller replaced the cut by the stream's ends, which lie past the cut's
own heartbeats.

**Fix.** It keeps the cut, and compares it with the current version's only once the dataset takes writes.

**Test.** `DoubtfulCutsTest.aCutFromBeforeAnyWriteCanBeUsedAgain`, which failed before.

**Rerun.** Its script no longer shows it, in one run at 0a32bc90.
