# S15: a backup dropped data, or couldn't be restored

**Found by** a tester, a model.

**How it showed.** Unfinished sets and removed fields were gone after a restore, and pushed rows expired. A null order, a row of
18 MB or a schema history of 0.1.0 had the whole backup refused.

**Cause.** An export has only what reads show, and nothing compared that with what a restore needs. A restore replayed old
histories under today's rules, and stopped at the first failure.

**Fix.** An export to `NAME.backup` keeps everything. A key that one row describes is that row, as it is stored. Any other is its
pushed row and its delta, in pieces. `tarn push` writes the rows to a base, and the pieces to the stream, as `Restored` records
that count only over that push. Its seal says where they end, so no replica serves a part. `dataset restore` brings back the
schemas under their old ids, since stored values name them. An Avro export names what a restore would lack, and exits with 1.

**Options.**

- The first fix only named the gaps, and started a history of schemas anew where today's rules refused a step. That kept nothing.
- A file beside the Avro file gets lost in a copy or a pipe. Extra rows or columns in it would break its other readers.
- Ordinary writes can't say when a value expires, or hold an exact sum. They would also count twice when a restore is repeated,
  and lie over a later push as of a time before the restore.
- A checkpoint over the push holds all this, but servers trust its deltas unchecked, and listeners see no expiry in one.
- The file is read by one thread. Its speed has not been measured.

**Cost.** A new file format, and a stream record of format 3. A restored dataset with a time to live has its live values in the
stream, as the original had. Scripts that export such a dataset to Avro need `--confirm`.

**Test.** `RestoredRowsTest` compares restored versions with their originals under random writes. In `BackupIT`, three cases whose
names start with `aBackup`; the case of the removed field failed with an Avro file.

**Rerun.** Its scripts name an `.avro` file, whose export rightly fails. Copies that name a `.backup` and always push it pass.
