# W11: a MULTI with TARN.SCORE mixed versions

**Found by** a tester, a model.

**How it showed.** One `EXEC` gave versions 3, 3, 2, 2 during a swap.

**Cause.** Each score was a batch-get of its own, beside the others.

**Fix.** A transaction whose views of a dataset differ reads whole rows once, and the gateway scores them.

**Options.** Repeating until the versions agree would still let a key go backward between two of its reads.

**Cost.** Such a transaction fetches whole rows.

**Test.** `RedisAnswersTest.aTransactionWithAScoreReadsOneVersion`.

**Rerun.** Its script no longer shows it, in one run without its variants.
