# H1300: after a stopped restore, a purge waits until the next push

**Open.** A model found it by running S1100's script with `--purge-within 16s`. After 15 minutes the erasure still waited for a trim of the stream. The status is true, but the bytes outstay their time.

**Cause.** The restore had appended its backup's ids. Only checkpoints and pushes trim a stream, and `Checkpointer` passes over a dataset that has taken no write.

**Not tried.** Such a dataset could get checkpoints too, but a checkpoint dates the version, and that bears on later pushes. A push, or the restore's rerun, ends the wait.

**Test.** `PurgesTest.theIdsThatAFailedRestoreLeftArePurgedInTimeWithoutAPush` is expected to fail.
