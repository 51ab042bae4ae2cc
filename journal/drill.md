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

## The last run

The change in 9185c271 has not been shown to help. The one run after it, with shortened phases and 60 writes a second, was overloaded before its rollout, and 1,714 reads failed.
That commit may be the cause, so it should first be compared with 6de9b7bb on a quiet machine.
