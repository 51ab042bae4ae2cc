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
If such an overload ends sooner, its pile can still fail reads at that moment. A surge that coincides with a stall is still refused after 1.5 s.

**Tests.** In `OverloadTest`, with the servers' real queue in simulated time. Before the fix they failed like this:

| Test | Before |
|---|---|
| `aSteadyReaderWaitsOutServersThatAreStarvedForSeconds` | 56, 630 and 266 reads were refused |
| `aSteadyReaderOfLargeValuesWaitsOutASlowNetwork` | 84 |
| `hastyReadsThatAreRefusedForSecondsCostNoPatientOne` | 79 |
| `oneReadThatGivesUpDoesntMakeASteadyReadersOthersGiveUpSooner` | Refusals came after 8 ms in place of 100 |
| `theReadsThatASteadyCrowdHasPiledUpNeverFloodItsServers` | It guards the last step, and fails without it |
