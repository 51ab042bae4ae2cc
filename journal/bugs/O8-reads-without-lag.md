# O8: Redis's plain commands, `getVector` and Feast reported no lag

**Found by** a tester, a model, in the manual.

**How it showed.** Each response should report its lag, and these had no place for one.

**Fix.** `TARN.LAG` gives the worst lag of a connection's reads since it was last asked, so it goes at the end of a pipeline.
`getVector` takes `ReadOptions` and returns a `ValueResult`; the form without is deprecated. Feast's response has `lag_ms`.

**No fix.** A reply to `GET` itself can't carry it. RESP2 has no room, and a RESP3 attribute, which servers don't send by
themselves, would have to be understood by every client. Feast's feature server answers in a fixed message that has no such field.

**Test.** `RedisTest.theLagOfPlainReadsCanBeAskedFor`, `SchemasIT`'s vectors, and `test_feast.py`.
