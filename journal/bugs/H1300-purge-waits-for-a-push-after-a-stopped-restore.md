# H1300: after a stopped restore, a purge waited until the next push

**Found by** a model, which ran S1100's script with `--purge-within 16s`. After 15 minutes the erasure still waited for a trim of the stream. The status was true, but the bytes outstayed their time.

**Cause.** The restore had appended its backup's ids. Only checkpoints and pushes trim a stream, and `Checkpointer` passed over a dataset that had taken no write. A restore that finished left the same wait, if its backup had ids and only plain rows.

**Fix.** Such a dataset gets checkpoints from its first erasure on.

**Tests.** `PurgesTest.theIdsThatAFailedRestoreLeftArePurgedInTimeWithoutAPush`, which was expected to fail, and `soAreThoseOfAFinishedOneAndItsRowsStay`.

**Cost.** A checkpoint dates the version, as in a streamed dataset, so a push as of an earlier time is refused. By default that time trails by three and a half days.
