# H1710: a stall was taken for an overload, and quiet readers were refused

**Found by** CI, in `OverloadIT.besideAHotPrefix`. Beside the hot prefix, 76 reads of the checked dataset failed with `OVERLOADED`, after at most 1.6 s of their 10. `FullOverloadIT` lost 291 that way
on a crowded machine, and the drill of 3 × 1,500 servers lost 75 with idle servers.

**Cause.** A client refuses reads at once when it believes that an overload lasts. It believed that as soon as reads had come faster than they were answered for 1.5 s, while any was kept back.
That is as true of every stall. Starved servers set a cutoff that outlasts its cause, and on a slow network twenty large reads fill the client's window. No other rule could refuse such a read after 1.6 s.
One read that gave up after 50 ms also made all its like give up after 8, for the next second.

**Fix.** `Patience` asks *why* the pile grows. Demand that is clearly above the best that the tenant has lately had answered is an overload. With the same demand as before, it is the servers that have changed,
and each read gets its half of its timeout, until reads as patient have waited in vain for 1.5 s. The old sign now only stops a pile from gaining priority.

| Option | Result |
|---|---|
| Delete the rule of 1.5 s | Not built. A tenfold surge would pile up for 5 s, on the heap too, and flood the servers [as it once did](../overload.md#what-each-step-gained) |
| Refuse only on a server's fresh word | Not built. A starved server's word is fresh, and the window has none |
| Compare with the best past, and nothing else | A client that had just started had no past, so its demand in the first 1.5 s now counts as one, up to 500 reads a second. A lone caller of closed servers made 48,000 calls in place of under 2,500 |
| That, and a refused read counts for all the time that it waited | In a crowd of 50 young clients, some got all their reads in by waiting, and p99 stayed at 3.4 s. Letting the past fade three times as fast changed nothing |
| That, and no pile that grew may stand for over 5 s | It passed all tests. But as the pile gained priority it flooded the servers: 100 young clients at three times the capacity had 74% of it answered over 10 s, and 18% in the worst second. The old code had 97% |
| **In place of that limit, a pile that grew gains no priority** | Chosen. 96%, and 94% at worst. Its lowest read then waits in vain, which ends the pile |

**Cost.** If servers become too slow under a steady load, or a crowd of modest clients overloads them from its start, reads are refused at once only after half of their timeout, and wait until then.
A surge that coincides with a stall is still refused after 1.5 s.

**Reads that wait prolong a short overload.** This is how many seconds after a threefold overload the last read failed, with the default timeout, in simulation. Each cell has the range over 4 and 40 clients,
and over a load of 40 and 80% afterwards. A dash means that none failed at all.

| The overload lasts | 1 s | 2 s | 3 s | 4 s | 5.3 s | 7 s |
|---|---|---|---|---|---|---|
| A surge, before | – to 7.4 | 0.5–1.4 | 0.4–1.3 | 0.4–1.2 | 0.4–1.7 | 0.5–1.4 |
| Now | 1.3–6.5 | 0.5–4.4 | 0.4–3.2 | 0.4–2.5 | 0.4–1.3 | 0.5–1.4 |
| From the clients' start, before | – to 12 | 0.6–2.0 | 0.4–1.0 | 0.3–1.2 | 0.4–1.1 | 0.5–1.2 |
| Now | – to 6.1 | 3.4–4.3 | 2.6–3.6 | 1.5–2.9 | 0.5–1.4 | 0.4–1.2 |
| Slow servers, before | – | – to 9.1 | 0.2–4.0 | 0.2–1.7 | 0.2–1.3 | 0.2–3.0 |
| Now | – | – to 5.8 | – to 3.5 | 1.6–4.0 | 0.7–1.7 | 0.3–2.1 |

So the limit of 2 s never held for an overload that ended before its pile was refused. That was one of under 1.5 s, and is now one of under 5, unless clients are busy enough to see a surge. In all these runs the last read failed
within 8.1 s of the onset, or 2.1 s of the end. [A trial](../trials/draining-pile.patch) let a shrinking pile fail only its own reads. It failed fewer, but for up to 11 s, since the pile then stays.
Giving the pile the lowest priority as well, so that new reads pass it, brought that to 8 s. A client alone can't know within 1.5 s whether waiting will pay.

**A second step.** `FullOverloadIT` then failed 753 reads from 5 s after its overload, which is 0.18 s of them. The likely cause, not proven, is a pile that expired just then and had new reads refused.
Now a read that comes after demand has fallen below a quarter of the best always gets its full patience, and a surge is 1.2 times the best in place of 1.5. The table is from before that. Its worst case is now 7.8 s, and the rest is about the same.
With half in place of a quarter, piles stayed, and reads failed for up to 10 s. `ManyClientsTest.thePileThatAnOverloadLeavesFailsNoLaterRead` failed 87, 16 and 153 reads before.

[H1880](H1880-a-pile-prolonged-a-short-overload.md) has since replaced this step and the rule for a pile's priority.

**Tests.** In `OverloadTest`, with the servers' real queue in simulated time. Before the fix they failed like this:

| Test | Before |
|---|---|
| `aSteadyReaderWaitsOutServersThatAreStarvedForSeconds` | 56, 630 and 266 reads were refused |
| `aSteadyReaderOfLargeValuesWaitsOutASlowNetwork` | 84 |
| `hastyReadsThatAreRefusedForSecondsCostNoPatientOne` | 79 |
| `oneReadThatGivesUpDoesntMakeASteadyReadersOthersGiveUpSooner` | Refusals came after 8 ms in place of 100 |
| `theReadsThatASteadyCrowdHasPiledUpNeverFloodItsServers` | It guards the last step, and fails without it |
