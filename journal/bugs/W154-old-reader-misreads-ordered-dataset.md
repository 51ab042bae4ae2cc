# W154: an embedded reader of 0.3.0 called a live key absent

**Found by** a tester, a model, who tried to break the fix of [W115](W115-row-after-tombstone-ignored.md). It was never released.

**Cause.** A tombstone now spares a row that is newer than its message. A reader of 0.3.0 doesn't know that field, deletes the row, and keeps that result
after its own upgrade. By the code, such a reader also keeps the deletes with which a [resealed](W110-overlapping-push-forgets-delete.md) push was first sealed.

**Fix.** In format 4, servers refuse to feed a dataset with an order column to a caller that names an older record format. That reader keeps what it has, and its lag grows.

**Options.** Refusing only the chunks that hold such a tombstone would keep more readers working, but it parses every chunk and misses the resealed push.

**Test.** `OldReadersTest`, whose first case failed before.
