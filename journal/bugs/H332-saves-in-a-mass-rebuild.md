# H332: saves were slow in a mass rebuild, on a rig that shared too much

**Found by** a new demand of `tarn chaos rebuild-storm`: that no window's save p99 passes 1.5 times the first one's. It rebuilds 391 replicas and 12.8 GB beside pushes.

| One run each | All nodes on one disk, on a quiet 32-core virtual machine | Files in memory, on 20 cores that other work shared |
|---|---|---|
| Save p99: before; in the worst window | 0.47 s; **8.3 s** | 0.75 s; **2.3 s**, then 1.3 s, and under 0.8 s in the other seven |
| The eight promises | Kept | Kept |
| Save to readable, at most | 1.8 s | 1.1 s |
| Read p99 in the worst window | **7.9 ms** | 3.0 ms |
| Read in turns at the log | 5.4 GB in 44 s | 2.6 GB in 78 s |
| Running pushes read from the log | **1.12 times** | At most once |

**The cause was the rig.** In the first run twelve servers wrote 12.8 GB to the disk that the log nodes sync to. In the second, the slow windows were those in which five servers
started on the log nodes' seven cores. The other suspect was the turns at the log, since release 0.1.0 had none, and had 0.7 s.

A second form, `rebuild-storm-saves`, gives the three log nodes six cores of their own, and keeps the servers' files in memory. The log nodes stay on the real disk, which all three share. Putting them in memory
instead would have taken the syncs out of the saves. The workload and every limit are as before. On a quiet 32-core virtual machine, in the only two runs:

| | Run 1 | Run 2 |
|---|--:|--:|
| 391 replicas and 12.8 GB are rebuilt in | 28.5 s | 32.7 s |
| Read in turns at the log | 5.3 GB | 5.1 GB |
| Save p99: before; in the worst window | 483; 508 ms | 494; 504 ms |
| Save to readable, at most | 1.3 s | 1.2 s |
| Read p99 in the worst window | 3.7 ms | 3.8 ms |
| The eight promises, and all other demands | Kept | Kept |

So the turns read as much as in the first failed run, in two thirds of the time, and saves took 1.05 and 1.02 times as long. Nothing in Tarn changed for this.

**What it doesn't show.** The cores and the disk were not separated one at a time. The log's data fits in the page cache here, whereas at real size a turn reads up to 512 MiB/s from the disk that the saves sync to.

A reviewer, a model, found that files in memory make the demands on reads lighter. So `rebuild-storm` stays on the disk, with every demand but the one on saves, and with the log nodes' own cores. It has not been run again,
so its read p99 of 7.9 ms and the pushes that were read 1.12 times still stand as misses.

`rebuild-storm` has its demand on saves back, with the same limit. It was not run again, and is expected to miss it on one disk.
`HeavyBugsIT.aMassRebuildOnTheLogsDiskSlowsNoSave` is its expected failure. That test has not been run, since it needs the whole machine.
