# H1915: wide gets of small rows from the disk end a server

**Found by** a tester of 0.6.0. 128 callers asked a server of 1 GiB for 10,000 keys each, and it ran out of heap.

**Cause.** Each dataset ran 64 reads of the disk at once, bounded by their stored bytes. But each key held a block of 4 KiB and several objects. Spare groups kept their arrays.

**Fix.** `ColdBatch` reads in slices and packs their entries. `AsideReads` starts a read only when its claim fits the server's budget. Groups that have grown are not
kept. See [the design](../memory-of-reads.md).

**Tests.** `ColdBatchTest.aWideBatchOfSmallEntriesHoldsLittleMoreThanTheirBytes`, and two about claims in `AsideReadsTest`. They use the new methods, so only the script was run on the old code.

**Cost.** A get with over 512 keys on the disk waits for it once for each slice. A get of over about 650 keys that leaves its network thread allocates its look-ups anew. Neither was timed.

**Script.** `servers/wide_gets_from_disk_end_a_server.py` ended the server before. After the fix it passed twice. In the second run the server took 852 MiB, against 802 when calm,
answered 4,015 reads and refused 2. With `KEYS=500 CALLERS=256` it took 835 MiB and answered all 80,975.
The control passed, after a first try beside two other clusters had run out of its 130 s.
