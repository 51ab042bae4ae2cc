# H690: reads with short timeouts failed as a region fell silent

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** With all of a region's servers frozen, reads with a timeout of 700 ms failed, though two other regions could answer. The tester's script failed 8 of 5,543 reads before the fix.
The simulation showed two worse cases. If a server had reported a queue in the last 6 s, even reads with 2.5 s failed. In a region of 300 servers, 558 of 600 reads failed over 6 s.

**Cause.** An overload also begins with silence, and must not spread. The client couldn't tell the two apart, so it waited 1 or 3 s for each server, whatever the timeout.

**Fix.** `RegionSilence` gets evidence. Once no server at home has answered a get for 20 ms, the client makes a small call to the server that it takes the control state from. That connection is open,
and an overloaded server answers it on another thread. If it stays unanswered too, a read gives up on silent servers once the region has been silent for a third of its timeout, and at least 100 ms.
A read that pauses behind stalled servers now also wakes in time for that.

| Option | Simulated reads sent abroad as a tenfold overload begins: 1,000 clients, a timeout of 700 ms, a peak of 4,000 reads a second |
|---|---|
| Leave after a third of the timeout, without evidence | 8,580 |
| The same within the hedges' budget | Not built. It would save 12% of the reads of a silent region |
| **Leave only if a call goes unanswered too** | 0 |

**Cost.** A client that gets no answers makes up to four more calls a second. A healthy read pays for one more volatile load a millisecond.

**Limits.** A read needs 100 ms and two round trips abroad, so one with less time still fails in the first moments. If the called server has itself just fallen silent as an overload begins, short reads can go abroad.

**Why the 100 ms stay.** In simulation, 100 clients read 2,000 times a second, 60 ms from the next region. Half the wait would send reads abroad in a mere hiccup, and still not save those of 150 ms.

| Timeout, ms | Reads that fail as the region falls silent: with 100 ms; with 50 | Calls abroad in a hiccup of 80 ms: with 100; with 50 |
|--:|---|---|
| 150 | 261; 86 | 4; 121 |
| 200 | 105; 7 | 2; 105 |
| 250 | 2; 0 | 2; 2 |

**Tests.** `ManyClientsTest.readsWithShortTimeoutsLeaveASilentRegionInTime`, whose seven cases failed before, `anOverloadThatLooksLikeSilenceStaysAtHome`, and `OutagesIT.aShortReadGoesToAnotherRegion`.

**Rerun.** The script passes.
