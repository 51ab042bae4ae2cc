# H143: a copy from another region never ended under a fast stream

**Found by** restoring a check. `EventTimesTest` had stopped its writes before it demanded recovery whenever the chunks were tiny, on the
grounds that such a copy "is slower than these writes". Without that exception, 13 of its 100 schedules ended with a server that wasn't ready after 120 s.

**Cause.** A copy moves one chunk for each round trip, and its source was never reviewed while it ran. In the traces a replica that was first in
line copied from another region, at about 50 offsets a second, while the stream ran at 65. By arithmetic, a real server with one core has the same limit
at 256 KiB in 80 ms, which is 3 MB/s for a partition.

**Fix.** Past the backlog that it first saw, a copy from another region is judged every 5 s. If it was under twice as fast as the stream, the replica
chooses again. It then takes a peer in its region that has more, or else its region's log, and goes abroad again only if the log is silent.

| Option | Result |
|---|---|
| Judge at the end of each lap, where a lap ends at the peer's position of the lap before | 12 of the 13 recovered. Each lap is longer than the last, so the verdict came too late for the other |
| Judge the backlog too | Not built. The budget paces the backlog, so every rebuild that the budget slows would turn to the log, which is what the budget is there to prevent |
| Keep several chunks in flight | Not built. It raises the limit and doesn't remove it |
| Judge every 5 s, past the backlog | Chosen |

**Test.** `EventTimesTest`, which now demands recovery under writes for every shape.
