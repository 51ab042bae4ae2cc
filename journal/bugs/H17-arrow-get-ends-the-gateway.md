# H17: one Arrow get ends a gateway

**Found by** a tester, a model: report stress.md.

**How it showed.** A get of 15 MB, whose first row was small and followed absent keys, ran a gateway of 1 GiB out of heap.

**Cause, as reported.** `arrow.Buffer.grow` sizes each column by extrapolating from the bytes read so far, and only used
bytes count against the limit.

**Open.** No fix has been tried.

**Test.** `LargeRequestsTest.arrowColumnsTakeMemoryInProportionToTheReply` is expected to fail. For 1.5 MB of rows, 167 MB
were allocated.
