# H1150: reads beside an overload miss 5 ms, and CI had stopped asking

**Found by** a reviewer, a model. CI ran only the short forms of `overload` and `hot-prefix`, which demand 40% goodput in place of 85%, and no p99. After a failure, the generator had also stopped sending late reads.
And no test had Fresh under an overload on servers that rank their threads.

**Restored.** The generator is as before `9ad2801a`. `FullOverloadIT` runs both full forms, whose servers rank their threads. It enforces every promise, and every demand but those on p99 and goodput.
Those two are its expected failure. Goodput has passed 85% in all three recorded runs, but one had only 91%, and the measured peak varies by more than that margin. `OverloadIT` is unchanged.

One run of each, on seven cores of a busy machine:

| | Promises; failed bystanders' reads | Goodput | p99, ms |
|---|---|--:|---|
| `overload` | Kept; 0 | 117% | 11 from 5 s after the end, and 33 for another dataset |
| `hot-prefix` | Kept; 0 | | 1,663 for other prefixes through the same clients, and 37 for another dataset |

**Open,** as work on speed. Four servers share one core there.

## Why these scenarios fail beside other load

Their servers share one core, and their quiet readers ask for a fixed rate. In a passing `hot-prefix --short` the servers got about 80 to 90% of that core. In a failing one, beside other tests, they got 30 to 49%,
and answered 35,000 to 45,000 keys a second in all. The quiet readers alone ask for 40,000, so refusing some of theirs is right. These tests need the cores that the runner reserves for them. `overload --short` failed 24 checked reads in that run, with 49 to 72% of the core and a peak of 30,000 keys a second in place of 139,000.

In that crowded run the full `hot-prefix` broke Fresh too, and failed 2,905 bystanders' reads. Its servers got 58 to 71% of their core, against all of it in the run above. Its generator, which may have 200,000 reads under way,
also ran in the test's heap of 2 GB. `FullOverloadIT` now starts `tarn chaos` as a process, as the run above did, with the same load and limits.
Beside other tests it failed that way too, with 30 to 39% of the core.

At first `FullOverloadIT` took the place of `OverloadIT`, which then ran beside all other jobs. Although it had its own cores, its `hot-prefix` failed one bystander's read there, and served 25,000 to 92,000 hot keys a second,
against 100,000 or more in a passing run. Shared hardware is the likely cause, and is unproven. `ChaosIT` now has 20 cores in place of 24, so that all three start first. No test's load or limits changed.

## Reads that fail 2 to 5 s after an overload

This did not recur. In the simulation, where the generator is never late, seven cases of 8 to 1,000 clients with timeouts of 0.1 to 10 s failed no read that was sent over 2 s after the end.
`ManyClientsTest.noReadFailsFromTwoSecondsAfterAnOverload` keeps two of them. The full `overload` with the old generator failed none from 5 s after.

`tarn bench clients overload --clients 300` failed its last reads 1.4 and 1.8 s after the end. But its generator was starved and never reached the peak, so that run proves little.
A late generator remains the likely cause of the earlier failures, and is unproven. The benchmark now prints how late it was.

## With a queue in the server

[Datasets now take turns](../queue.md). On cores of their own, no quiet read failed beside three and ten times the peak, and p99 was 5.1 and 6.9 ms. This bug stays open for that miss, and for these scenarios:
their four servers share one core, so a get also waits for three other processes' slices, which no queue in a process can shorten.

## The client's half

Other prefixes' reads shared a thread and its connections with the hot one's, in order of arrival. A prefix that a server has limited now goes through the lane for large reads.
Each row is one run of the full `hot-prefix` on six cores of a busy machine, and has the p99 of its two windows in ms.

| Client | Other prefixes, in the same clients | Another dataset, in its own | The hot prefixes' keys a second, in millions |
|---|---|---|---|
| Before | 770; 365 | 208; 30 | 3.5; 3.2; 2.9 |
| No tenant is paused for another's late calls | 639; 237 | 48; 50 | 3.6; 2.5; 2.0 |
| The lane alone | **38; 65** | 130; 64 | 4.0; 2.1; 2.2 |

The pause was a wrong guess at this cause. It is kept, since it is real for two datasets in one client: as a surge began, a quiet read took 85 ms in simulation, and now takes 6
(`OverloadTest.aQuietDatasetIsNotPausedForTheLateCallsOfALoudOneInTheSameClient`). A loud *dataset* still shares its lane with the client's others.

## The quiet dataset, measured again

Its p99 was [5.6 ms beside a first overload and 3.9 beside a second](../queue.md#measured-again), in one run, and 7.4 and 7.5 with TLS and 15 KB. No quiet read failed. The bug stays open for those misses.
