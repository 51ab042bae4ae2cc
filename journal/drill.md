# One drill, for one machine and for hundreds

## The problem

The three failures that appear only at scale had been run once, by hand: a shell script for each role, faults at chosen seconds, and two merges of files.
Nothing of that could be run again, or in a test. `tarn chaos` can't take the size either. Its clients and its proxies between regions live in one process,
and 300 clients of 600 servers need over 60,000 sockets where a process has 20,000.

## Options

| Option | Verdict |
|---|---|
| One more chaos scenario | No. It would need all those sockets, and could never leave one machine |
| A coordinator that commands the other machines | No. It would be one more thing to lose, and would need a way to run programs on them |
| Parts that share only a plan, a cluster file and a start time | Built. The local form runs the same parts, and makes the faults that the timetable lists |

Since the faults come from outside, a drill could pass because none happened. So the conductor looks in the control state for each: leaders replaced,
replicas moved, the region silent, and a dead replica in every partition. A missing file fails the check too.

Each region has three zones, and each fault takes machines of another. Losing the last zone then costs every partition exactly one replica.
The load of a region that is away moves to the other regions' generators, as users would. Its recorded clients stay, and read abroad.

## Runs

All are on one shared virtual machine of 32 cores, with files in memory and no delay between regions.

The first small run failed Converged, since the comparison tried to reach the lost region. Its servers still count as up, as no controller is left to say otherwise.
The drill now excuses those servers' silence, and only that.

| Servers; clients; partitions | Outcome |
|---|---|
| 3 × 200; 300; 2,000 | **Failed.** The first push hadn't ended after 90 s. This led to the changes to cursors in [thousands of partitions](thousands-of-partitions.md) |
| 3 × 200; 300; 200 | **Failed.** Other programs took 9 cores, and the rest were full. Served broke 3,892 times, and 5,433 writes were not confirmed. The other seven promises were kept. Once the region had died and freed its cores, p99 was about 50 ms |
| 3 × 200; 300; 2,000, on quiet cores | **Stopped** after 35 s, since its 330 writes a second already filled all cores. Each such lone write makes a round of fetches and polls in every region |
| The same with 60 writes a second | **Failed.** It was steady at a p99 of 21 ms. The rollout then filled all cores for 78 s, into the pause: 22 reads and a write failed, one read lacked a write 17 s old, and 15 of 1,214 paused leaders kept their place. Six promises were kept. Nothing failed in the drain, with its 2,158 rebuilds, or in the loss |
| 3 × 4, as separate programs with faults from outside | All promises were kept, but 1,448 writes were not confirmed while a build and another test took the same five cores |

The second run showed two faults of the drill itself. The recorded push had a buffer of 256 KB, so it wrote tiny blocks for 160 s. And all twelve generators
were in one session, to which Linux gave the CPU of a single node.

## Questions for separate machines

One machine can't answer these, since its cores are the limit and its network is none.

1. At 2,667 keys a second for each server, and 4,000 with a region away, does any read fail through the drill?
2. Is every window's p99 under 5 ms, or under 1.25 times the floor of the same machines?
3. Does the changed log keep every saved write through real power losses? A kill keeps the page cache, so one machine's tests can't show a missing `fsync`.

The floor and the layout come first, on 3 × 30 servers. The third question needs only 3 × 3.

`many-machines.toml` reads 100 values of one prefix, which is one message. The last such run saturated its machines' network at about 20,000 messages or 150 MB a second.
With ten servers to a machine, and a region and a zone lost, this plan comes to 600 gets and 60 MB a second.

## The third failure on one machine

The change in 9185c271 has not been shown to help. The one run after it, with shortened phases and 60 writes a second, was overloaded before its rollout, and 1,714 reads failed.
[Fitting the drill on one machine](crowded-drill.md) has what came of that.

## The pilot: 3 × 30 servers on 34 machines

It ran commit `45e3b38b`, with one log node a region, and **failed**. It taught four things.

- **The floor was wrong, in Tarn's favour.** The echo spread a read of one prefix over all slices, where the client sends one message. That was found by reading the code as the first floor began, and fixed before any figure was taken.
- **A floor that is measured beforehand says little.** It was 9.4 ms. Two minutes later a host began to take 30% of one generator's time, and p99 went from 10 ms to 30 for the rest of the run. So the large run has a second floor, beside the drill
  (`tarn bench join --echo`). That one shares the machines with Tarn, so it may be too high, and both are reported.
- **Each region tried other settings for servers that share a machine.** Two processors with G1 paused for 0.3 to 1.8 s a machine in all, and the launcher's settings for one core for 0.3 to 0.6 s. A large young heap paused only twice, but for about 55 ms each time.
  The large run pins each server to a core, which gives the second. The machines were 11 to 27% busy.
- **A limping log node broke Fresh (H490).** East's only log node had 40 to 50% of its time stolen. When it got its leaders back, saves stalled for 8 s. After west died they took 10 s to resume, and when leaders moved again, 1,098 writes failed and four reads lacked a write up to 17 s old. No read failed.

## 3 × 300 servers on 199 machines

[The manual](../docs/performance.md#on-many-machines) has the set-up. This is commit `c3d15cd6`, and times are in ms. No read or write failed.

| From second | Phase | p50 | p99 | The floor beside it: p50 | p99 | The floor before it | Save p99 |
|--:|---|--:|--:|--:|--:|--:|--:|
| 0 | steady | 4.58 | 25.86 | 4.51 | 25.22 | 16.90 | 475 |
| 10 | steady | 4.08 | 20.10 | 3.98 | 20.86 | 16.90 | 457 |
| 20 | steady | 3.87 | 19.97 | 3.79 | 20.48 | 16.90 | 438 |
| 30 | rollout | 3.95 | 17.54 | 3.94 | 17.41 | 16.90 | 831 |
| 40 | rollout | 3.90 | 21.12 | 3.92 | 24.83 | 16.90 | 477 |
| 50 | rollout | 3.84 | 20.48 | 3.70 | 21.50 | 16.90 | 408 |
| 60 | rollout | 3.87 | 100.35 | 3.74 | 104.96 | 16.90 | 428 |
| 70 | rollout | 3.84 | 24.96 | 3.74 | 25.34 | 16.90 | 444 |
| 80 | rollout | 3.81 | 28.67 | 3.78 | 30.72 | 16.90 | 457 |
| 90 | rollout | 3.71 | 25.73 | 3.66 | 26.50 | 16.90 | 510 |
| 100 | rollout | 3.76 | 23.30 | 3.73 | 22.91 | 16.90 | 494 |
| 110 | rollout | 3.90 | 19.20 | 3.84 | 17.92 | 16.90 | 487 |
| 120 | pause | 4.13 | 30.46 | 4.00 | 28.67 | 16.90 | 481 |
| 130 | pause | 3.87 | 20.74 | 3.79 | 21.76 | 16.90 | 389 |
| 140 | pause | 3.90 | 20.35 | 3.76 | 20.22 | 16.90 | 391 |
| 150 | pause | 3.90 | 24.32 | 3.84 | 24.32 | 16.90 | 395 |
| 160 | drain | 4.35 | 41.73 | 4.13 | 36.61 | 17.66 | 403 |
| 170 | drain | 4.22 | 28.03 | 4.05 | 25.47 | 17.66 | 416 |
| 180 | drain | 4.29 | 22.53 | 4.05 | 19.07 | 17.66 | 412 |
| 190 | drain | 4.51 | 23.81 | 4.38 | 20.99 | 17.66 | 438 |
| 200 | drain | 4.35 | 29.18 | 4.16 | 26.11 | 17.66 | 451 |
| 210 | drain | 4.26 | 30.59 | 4.08 | 29.95 | 17.66 | 496 |
| 220 | drain | 3.89 | 22.40 | 3.79 | 20.22 | 17.66 | 473 |
| 230 | drain | 3.92 | 18.56 | 3.84 | 16.06 | 17.66 | 492 |
| 240 | drain | 4.13 | 20.35 | 4.16 | 17.02 | 17.66 | 475 |
| 250 | drain | 3.94 | 21.38 | 3.94 | 23.94 | 17.66 | 471 |
| 260 | restored | 3.89 | 52.74 | 3.78 | 30.72 | 16.90 | 473 |
| 270 | restored | 3.78 | 24.70 | 3.65 | 25.60 | 16.90 | 461 |
| 280 | loss | 4.38 | 69.12 | 4.16 | 29.18 | 17.66 | 3801 |
| 290 | loss | 3.95 | 18.30 | 3.87 | 17.02 | 17.66 | 281 |
| 300 | loss | 3.97 | 23.17 | 3.89 | 20.74 | 17.66 | 258 |
| 310 | loss | 4.00 | 28.80 | 3.94 | 26.24 | 17.66 | 266 |
| 320 | loss | 4.22 | 27.78 | 4.19 | 29.44 | 17.66 | 270 |
| 330 | loss | 4.42 | 35.84 | 4.32 | 33.54 | 17.66 | 418 |

The median machine with ten servers was 23% busy, and a log node 35%. The compiler was the servers' busiest thread. Hosts stole 4% of the median machine's time, and 25 to 48% of the worst.

At second 260 the drill moves the readers back in the same instant as it sends the command that restores their region. Their first reads probably still went abroad, since only west's generators were slow.
At second 280 whole generators stalled for 100 to 250 ms.

## The second run at 3 × 300

It has one question, which stand-ins on one machine can't settle: after the client's change in `e2cf5c13`, is the window of the loss within 1.25 times the floor?

It is not. On commit `cf5961e6` and fresh machines it was 1.6 times the floor beside it, against 2.4 before. One run of each can't show that the change made that difference. No read or write failed.
The clients also reported less lag, mostly 2 to 3 s in place of 3 to 4 s, which fits the fix of H480.

| From second | Phase | p50 | p99 | The floor beside it: p50 | p99 | The floor before it | Save p99 |
|--:|---|--:|--:|--:|--:|--:|--:|
| 0 | steady | 3.94 | 30.85 | 3.79 | 29.57 | 16.38 | 446 |
| 10 | steady | 3.38 | 24.06 | 3.18 | 24.32 | 16.38 | 414 |
| 20 | steady | 3.26 | 22.40 | 3.07 | 21.89 | 16.38 | 426 |
| 30 | rollout | 3.38 | 20.35 | 3.22 | 20.74 | 16.38 | 627 |
| 40 | rollout | 3.41 | 24.96 | 3.20 | 24.70 | 16.38 | 459 |
| 50 | rollout | 3.30 | 24.83 | 3.02 | 24.06 | 16.38 | 408 |
| 60 | rollout | 3.23 | 21.38 | 3.01 | 20.61 | 16.38 | 426 |
| 70 | rollout | 3.22 | 27.26 | 3.09 | 30.59 | 16.38 | 414 |
| 80 | rollout | 3.31 | 21.89 | 3.17 | 31.23 | 16.38 | 412 |
| 90 | rollout | 3.34 | 19.84 | 3.23 | 24.45 | 16.38 | 412 |
| 100 | rollout | 3.33 | 19.46 | 3.20 | 26.88 | 16.38 | 410 |
| 110 | rollout | 3.36 | 22.78 | 3.30 | 34.82 | 16.38 | 422 |
| 120 | pause | 3.38 | 26.37 | 3.28 | 32.51 | 16.38 | 434 |
| 130 | pause | 3.28 | 24.32 | 3.15 | 31.10 | 16.38 | 434 |
| 140 | pause | 3.25 | 24.19 | 3.09 | 29.82 | 16.38 | 432 |
| 150 | pause | 3.23 | 19.07 | 3.14 | 26.88 | 16.38 | 459 |
| 160 | drain | 3.60 | 27.52 | 3.55 | 44.03 | 16.90 | 492 |
| 170 | drain | 3.42 | 23.42 | 3.42 | 39.68 | 16.90 | 424 |
| 180 | drain | 3.31 | 20.48 | 3.31 | 30.98 | 16.90 | 432 |
| 190 | drain | 3.47 | 22.91 | 3.60 | 38.40 | 16.90 | 418 |
| 200 | drain | 3.42 | 21.89 | 3.46 | 39.68 | 16.90 | 426 |
| 210 | drain | 3.41 | 21.50 | 3.44 | 43.26 | 16.90 | 424 |
| 220 | drain | 3.55 | 24.32 | 3.58 | 35.58 | 16.90 | 416 |
| 230 | drain | 3.47 | 24.06 | 3.50 | 27.65 | 16.90 | 432 |
| 240 | drain | 3.38 | 19.20 | 3.38 | 20.10 | 16.90 | 436 |
| 250 | drain | 3.31 | 18.43 | 3.28 | 20.48 | 16.90 | 451 |
| 260 | restored | 3.23 | 42.50 | 3.09 | 18.56 | 16.38 | 436 |
| 270 | restored | 3.15 | 21.38 | 3.04 | 25.60 | 16.38 | 451 |
| 280 | loss | 3.82 | 55.30 | 3.60 | 35.07 | 16.90 | 4227 |
| 290 | loss | 3.55 | 24.32 | 3.33 | 26.75 | 16.90 | 291 |
| 300 | loss | 3.49 | 23.94 | 3.34 | 29.18 | 16.90 | 285 |
| 310 | loss | 3.39 | 21.25 | 3.28 | 24.45 | 16.90 | 295 |
| 320 | loss | 3.34 | 18.82 | 3.23 | 19.71 | 16.90 | 285 |
| 330 | loss | 3.31 | 20.22 | 3.17 | 21.50 | 16.90 | 287 |

## Power loss

[The manual](../docs/performance.md#power-loss) has the run. Of 4.6 million writes, 4,008,190 were saved and 153,275 refused. Of the 438,535 with an unknown outcome, 11,951 were there, in all regions alike.

## Plans with wide reads

Both large plans now read 100 keys of 1 to 15 KB, which go to 45 or 50 servers, and their datasets have enough partitions to be scattered. Their rates are estimates: the one machine's from 0.6 ms a message, and the separate machines' from the 160 MB/s that one has sent.
The one machine's recorded dataset has 400 partitions in place of 2,000, since those idled on 13 cores and their rebuilds never fitted the drain.

`trials/full-size` now takes any plan, makes the certificates and the timetable, and needs [one command on each machine](trials/full-size/README.md). It ran once with 3 × 4 servers as 22 processes on five cores, with TLS and such reads, and passed:
all eight promises were kept, and no read or write failed. Its clean-up then killed by saved process ids, some of programs that had long ended, and probably hit another test's log node. An id now counts only with its process's start time; that was tried alone, not in a drill.
Neither large plan had run then. On separate machines the floor is `bench merge` of the echoes beside the drill, and `check` doesn't judge p99 against it.

## The first try with wide reads

At `e92f039a`, `one-machine.toml` was tried once with 3 × 200 servers, TLS and the floor on 32 cores. **It collapsed in its warm-up** with all cores full, and gave no verdict.
The suspects were 60,000 TLS connections, Kafka's TLS in JVMs without the optimising compiler, and cold JVMs.

## Questions for 3 × 300 with wide reads

One machine can't answer them: it carries a fifteenth of these reads, has no distance between its regions, and its servers share processes.

1. With batch-gets that each go to about 50 of 300 servers over TLS, does any read fail through the drill, and is every promise kept?
2. Is each window's p99 under 5 ms, or within 1.25 times the floor beside it? The last drills missed that as readers moved between regions.
3. Are the scattered replicas of a tenth of the servers rebuilt within the drain?

A pilot of 3 × 60 servers comes first, with the same servers to a machine and the same reads to a generator. It asks how many wide reads these machines' network carries before its floor rises,
and whether a log node carries its share of 3,333 writes a second, which was the plan's rate before its values grew from 1 KB to 8.

## The pilot with wide reads

It had 31 machines, and the client of `e92f039a` with the change to stale sources. Hosts stole 7% of the mean servers' machine, and a fifth to a third of a log node's.

**The network carries the plan's reads three times over.** Echoes alone got batch-gets of 100 values on 60 servers. The plan has 30 a second for each generator, and 45 with a region away. None failed.

| Reads a second for each generator | 15 | 30 | 45 | 60 | 90 | 135 |
|---|--:|--:|--:|--:|--:|--:|
| MB/s | 12 | 25 | 37 | 49 | 74 | 111 |
| p50 in ms | 16, 11 | 14, 13 | 14, 19 | 21 | 19 | 19 |
| p99 in ms | 108, 58 | 62, 141 | 71, 96 | 84 | 96 | 98 |

**A log node of 4 cores doesn't carry 1,111 writes of 8 KB a second** beside 1,160 partitions. It took in 30 MB/s and sent 50, and its threads waited for a core far longer than they ran. Saves took 4 to 14 s at p99 until the push had ended,
34,863 writes were not confirmed, and only 629 of 1,161 rebuilds ended in a drain of 60 s. No read failed, and all eight promises were kept. So the large run gets its 3,333 writes back, on nine log nodes a region in place of three.

Where a machine paused or died, p99 was 293, 401 and 324 ms, and the floor's 33, 141 and 51. That led to [a change to hedges](hedging.md#many-silent-servers-at-once). In the push one window had 590 against 111, which was not explained.

## 3 × 300 with wide reads

It ran once, with the code of `c2b41eff`, on 151 virtual machines of 4 cores, with TLS and round trips of 30, 50 and 80 ms. Each region had 300 wide reads and 3,333 writes a second, of 8 KB on average, and the push was 2.4 GB.
Ten servers shared a machine, without the optimising compiler. The machines' network runs through tunnels that use their cores, and their processors differ.

1. **No read failed, of 307,000 wide and 62,000 recorded ones, and all eight promises were kept.** But 44,478 of 3.4 million writes were not confirmed, all in the rollout, so the drill **failed**.
2. **Only 7 of 34 windows were within 1.25 times the floor.** The median window had 1.7 times, and the worst 15.
3. **2,067 of 2,101 rebuilds ended in the drain.**

Times are in ms. The floor's echo sends about 63 messages a read, where Tarn sends about 50. It loses no servers, and keeps its rate when a region is away.

| From second | Phase | p50 | p99 | The floor beside it: p50 | p99 | Ratio | Unconfirmed writes | Save p99 |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 0 | steady | 46 | 864 | 49 | 623 | 1.39 | 0 | 901 |
| 10 | steady | 35 | 262 | 47 | 208 | 1.26 | 0 | 6,160 |
| 20 | steady | 36 | 276 | 47 | 279 | 0.99 | 0 | 2,441 |
| 30 | rollout | 39 | 315 | 50 | 276 | 1.14 | 2,784 | 2,916 |
| 40 | rollout | 50 | 1,130 | 49 | 283 | 4.00 | 15,130 | 12,976 |
| 50 | rollout | 56 | 1,098 | 49 | 249 | 4.41 | 12,323 | 13,107 |
| 60 | rollout | 49 | 1,294 | 47 | 453 | 2.86 | 6,412 | 11,469 |
| 70 | rollout | 37 | 758 | 43 | 264 | 2.87 | 3,459 | 10,551 |
| 80 | rollout | 43 | 520 | 47 | 214 | 2.43 | 686 | 7,897 |
| 90 | rollout | 43 | 926 | 46 | 295 | 3.14 | 2,391 | 11,862 |
| 100 | rollout | 34 | 403 | 41 | 272 | 1.48 | 1,070 | 7,700 |
| 110 | rollout | 29 | 618 | 34 | 198 | 3.13 | 9 | 2,327 |
| 120 | pause | 29 | 432 | 25 | 165 | 2.62 | 0 | 1,020 |
| 130 | pause | 22 | 220 | 28 | 223 | 0.99 | 0 | 1,032 |
| 140 | pause | 30 | 362 | 36 | 268 | 1.35 | 0 | 1,196 |
| 150 | pause | 22 | 191 | 29 | 213 | 0.90 | 0 | 909 |
| 160 | drain | 34 | 377 | 31 | 218 | 1.73 | 0 | 1,204 |
| 170 | drain | 27 | 231 | 28 | 175 | 1.32 | 0 | 844 |
| 180 | drain | 25 | 259 | 28 | 159 | 1.63 | 0 | 676 |
| 190 | drain | 35 | 449 | 31 | 240 | 1.87 | 0 | 1,004 |
| 200 | drain | 38 | 391 | 33 | 236 | 1.66 | 0 | 938 |
| 210 | drain | 33 | 319 | 30 | 201 | 1.59 | 0 | 799 |
| 220 | drain | 33 | 326 | 36 | 203 | 1.61 | 0 | 856 |
| 230 | drain | 31 | 336 | 36 | 262 | 1.28 | 0 | 672 |
| 240 | drain | 29 | 358 | 32 | 561 | 0.64 | 0 | 750 |
| 250 | drain | 32 | 315 | 35 | 651 | 0.48 | 0 | 819 |
| 260 | restored | 30 | 2,032 | 37 | 268 | 7.57 | 0 | 840 |
| 270 | restored | 28 | 408 | 37 | 352 | 1.16 | 0 | 4,719 |
| 280 | loss | 291 | 2,818 | 39 | 1,221 | 2.31 | 0 | 5,472 |
| 290 | loss | 114 | 2,982 | 27 | 194 | 15.41 | 0 | 737 |
| 300 | loss | 60 | 1,278 | 25 | 177 | 7.21 | 0 | 799 |
| 310 | loss | 47 | 688 | 25 | 178 | 3.86 | 0 | 1,163 |
| 320 | loss | 51 | 1,090 | 25 | 181 | 6.01 | 0 | 983 |
| 330 | loss | 65 | 938 | 27 | 202 | 4.65 | 0 | 864 |

**Our guess that 3,333 writes would fit on nine log nodes was wrong.** We divided the pilot's load by three, and didn't try that on the pilot. But each log node had five times as many servers to serve.
In the rollout the log nodes were 23% idle on average, five of 27 had under 10%, and their network and request threads waited for a core four times as long as they ran. Saves then passed their limit of 15 s.
The whole cluster was busier than the pilot too, and the steady floor was 210 to 620 ms, where the pilot's was 55 to 65. So this load was more than these machines carry well. It was not run again with less.

- **One machine of east lost over half its time to its host throughout,** and was 3% idle. It held 15 of the 18 cases of a server that lagged by over 12 s as the region came back or was lost, and two of the four last rebuilds. Central's rebuilds were over after 68 s.
- **After the loss east stayed slow, and central didn't.** At second 320 east's generators had a p99 of 1.0 to 1.7 s, and central's 0.12 to 0.25. With a zone dead, that machine was one of only two copies, which probably explains it. The client should still have gone around it.
- **Moving readers still misses.** At second 260 the slowest were west's generators, with 0.8 to 4.3 s, whose load came back in the same instant as the command that restores them. At second 280 the floor itself rose to 1.2 s.
- **The new hedge is not shown to help here.** The window of the pause had 2.6 times the floor, where the pilot's had 9. But the floors differ fivefold, and the p99 itself was 432 ms against 293.

The pilot used 36 core-hours, over a third of them on [a change that hung](crowded-drill.md#cheaper-tls-for-kafka-two-tries-neither-kept), and this run 130.
