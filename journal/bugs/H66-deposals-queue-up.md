# H66: stalled leaders were deposed ever more slowly

**Found by** a tester, a model, who attacked the fix of [H21](H21-hung-leader-never-benched.md).

**How it showed.** Three log nodes of one region were cut off at once. They lost their leads after 13, 24 and 45 s, and writes failed meanwhile.

**Cause.** Each change of leader restarted and doubled the wait of all leaders, though it had helped.

**Fix.** It does so only for the copies of the partitions that were held up, which alone can be the successors.

**Cost.** None.

**Test.** `StallsTest`. Its case of three leaders fails on the old code, where only one is deposed.
In the tester's script no write fails now, and all are saved 11 s after the cut. H63's fix acts there too.
