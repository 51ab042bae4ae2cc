# H18: one MGET of wide rows ends a gateway

**Found by** a tester, a model: report stress.md.

**How it showed.** 10,000 sparse rows of 3,000 fields are 30 MB stored and over 1 GB as JSON. The gateway ran out of heap.

**Cause, as reported.** `RedisRead.parse` renders all rows into a list before `Resp` applies the limit. `TARN.MGET` does the
same.

**Open.** No fix has been tried.

**Test.** `LargeRequestsTest.anMgetIsRefusedBeforeAllItsRowsAreRendered` is expected to fail. Under a limit of 1 MiB, 360 MB
were allocated before the refusal.
