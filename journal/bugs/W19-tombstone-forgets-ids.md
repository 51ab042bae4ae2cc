# W19: with ingest --id, a repeat revived a deleted key

**Found by** a tester, a model: report loading.md.

**How it showed.** A row, its tombstone and the row again left the key there.

**Cause.** The tombstone cleared the batch's earlier writes, so the first copy's id never reached the log.

**Fix.** Under `--id` a batch leaves nothing out.

**Cost.** None.

**Test.** `IngestPositionIT.rowsWithIdsAndTheirTombstonesCountOnceInOneBatchAndInAReplay`.

**Rerun.** Its script no longer shows it, in one run without its variants.
