# H1914: a small field of large, updated rows ends servers

**Found by** a tester of 0.6.0. 32 callers read one counter of 16 MB pushed rows that had each had an addition. All three servers, of 1 GiB each, ran out of heap.

**Cause.** A merge announced only the size of its streamed parts, so every network thread merged a 16 MB row at once. Unpacking a compressed row, copying a large
entry for a projection, and finding a key's patch announced nothing. Gets and scans also had separate turns.

**Fix.** `Lookup` and `Beneath.decode` ask a `RowRoom` before they take the bytes, and a merge counts the pushed row. See [the design](../memory-of-reads.md).

**Tests.** `LargePushedRowTest`, and the second case of `SmallHeapTest`.

**Cost.** On small heaps more rows count as large, and take turns: from about 340 KB with a heap of 256 MiB and eight cores. The limit of an eighth of the heap now
counts the pushed row beneath updates. So does the limit of a thirty-second, past which a checkpoint's or a rewrite's check doesn't compare a row.

**Script.** `servers/small_field_of_large_rows_ends_servers.py` ended 3 of 3 servers before. After the fix it passed twice, the second time with 960 of 960 answers.
With `ROW_BYTES=2000000` it had 1,344 of 1,344.
The control passed.
