# W1084: scores with fields could understate `stream_lag_ms`

**Found by** a tester, a model, as a lead from reading the code.

**How it showed.** Only in a unit test, where the two reads of one call had the same `lag_ms` and different stream lags.

**Cause.** Both figures came from the read with the larger `lag_ms`.

**Fix.** Each figure is the larger of the two.

**Cost.** None.

**Test.** `HttpTest.scoresWithFieldsGiveTheWorseStreamLagOfTheirTwoReads`.
