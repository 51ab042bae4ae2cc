# S31: the export of 0.1.0 left out the pushed rows

**Found by** a tester, a model.

**How it showed.** After the upgrade and a checkpoint, the old `tarn export` saved 10 of 1,010 rows, and exited with 0.

**Cause.** It reads a version's batch log as all of its rows, and a checkpoint now holds only what was streamed.

**Fix.** In the state that such a client gets, a checkpoint's manifest fits no blocks, so that export fails its own check. It
can't be made to work, since it can't read the checkpoint, and the stream beneath is trimmed.

**Test.** `FormatOneViewTest`.

**Rerun.** Its script no longer shows it, in one run at 0a32bc90: the old export exits with 1.
