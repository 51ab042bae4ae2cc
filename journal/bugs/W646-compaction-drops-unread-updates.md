# W646: `ingest --add` went on where compaction had dropped updates

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** A sum read 2 in place of 10, after an exit with 0.

**Cause.** A hole was judged only by how long tombstones last. That is enough only for whole rows.

**Fix.** With `--merge`, `--add` or `--append`, a hole must also be younger than `min.compaction.lag.ms`.

**Cost.** A transaction's marker is a hole too. Such a feed therefore stops on a transactional topic that is compacted without a lag, or whose configs it may not describe, until that is changed or `--confirm=compacted-updates` is given.

**Test.** `CompactionTest.rowsThatAddOrMergeNeedEveryMessage`, which failed with the fix taken out.

W880 and H882 then replaced the test by age with a look at the stored batches, which removed that cost.
