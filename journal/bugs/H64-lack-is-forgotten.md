# H64: after a checkpoint or a rename, a sound push was refused

**Found by** a tester, a model, that tried to break the fix of O7.

**How it showed.** A column was only streamed, and its lack had been confirmed. After a checkpoint, or the column's rename, the
same nightly file needed `--confirm` again.

**Cause.** The check read what the current version's push had lacked. A checkpoint's manifest lists nothing, and a list has the
names of its time. Both are older than O7's fix, which brought them to JSON.

**Fix.** It reads the push beneath a checkpoint, and finds each listed name in the newest schema, by its aliases too.

**Cost.** None.

**Test.** `PushColumnsTest.aLackOutlastsACheckpoint` and `aLackOutlastsARename`, which failed before.

**Rerun.** Its script no longer shows it, with the checkpoint or the rename.
