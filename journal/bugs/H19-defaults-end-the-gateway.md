# H19: one small write with large defaults ends a gateway

**Found by** a tester, a model: report stress.md.

**How it showed.** 10,000 puts, 400 KB in all, left out a field with a default of 128 KB. The gateway ran out of heap.

**Cause, as reported.** `HttpCalls.write` encodes all rows before `EncodedWrites` sums their sizes. `RedisWrites.put` looks
the same.

**Open.** No fix has been tried.

**Test.** `LargeRequestsTest.aWriteIsRefusedWhileItsRowsAreEncoded` is expected to fail.
