# W11: a MULTI with TARN.SCORE mixes versions

**Found by** a tester, a model: report clients.md.

**How it showed.** During a swap one `EXEC` gave answers of two versions, and went backward.

**Cause, as reported.** `RedisRead.alike` drops only projections, so `RedisReads.run` sends a batch-get of its own for each
score.

**Open.** No fix has been tried.

**Test.** `RedisAnswersTest.aTransactionWithAScoreReadsOneVersion` is expected to fail.
