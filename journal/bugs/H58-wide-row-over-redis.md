# H58: Redis reads of one sparse row ended a gateway

**Found by** a tester, a model: one that tested the clients and connectors after this release's first fixes.

**How it showed.** Two `HGETALL`s of a row of 10 MB, which is 400 MB as JSON, ended a gateway with 500 MB of heap.

**Cause.** H18's fix still rendered each row, or each field, on the heap and outside the reply's limit.

**Fix.** Rows and nested fields are rendered into a buffer that has only the reply's remaining room. Strings and bytes are taken
as stored.

**Cost.** Such a value is copied once more, since its length comes first. That was not timed.

**Test.** `LargeRequestsTest.oneSparseRowIsRefusedBeforeItIsRendered`.

**Rerun.** Its script no longer shows it, in one run without its variants.
