# H18: one MGET of wide rows ended a gateway

**Found by** a tester, a model.

**How it showed.** 30 MB of stored rows became over 1 GB of JSON.

**Cause.** All rows were rendered before the reply's limit applied.

**Fix.** Each is rendered as it is written, in `TARN.MGET` too.

**Cost.** None.

**Test.** `LargeRequestsTest.anMgetIsRefusedBeforeAllItsRowsAreRendered`.

**Rerun.** Its script no longer shows it, in one run without its variants.
