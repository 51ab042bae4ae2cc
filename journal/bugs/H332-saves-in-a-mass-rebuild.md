# H332: saves are slow in a mass rebuild (open)

**Found by** a new demand of `tarn chaos rebuild-storm`: that no window's save p99 passes 1.5 times the first one's. It rebuilds 391 replicas and 12.8 GB beside pushes.

| One run each | All nodes on one disk, on a quiet 32-core virtual machine | Files in memory, on 20 cores that other work shared |
|---|---|---|
| Save p99: before; in the worst window | 0.47 s; **8.3 s** | 0.75 s; **2.3 s**, then 1.3 s, and under 0.8 s in the other seven |
| The eight promises | Kept | Kept |
| Save to readable, at most | 1.8 s | 1.1 s |
| Read p99 in the worst window | **7.9 ms** | 3.0 ms |
| Read in turns at the log | 5.4 GB in 44 s | 2.6 GB in 78 s |
| Running pushes read from the log | **1.12 times** | At most once |

**The cause is not known.** Release 0.1.0, which had no turns, had 0.7 s. The drained region now reads its own log and copies on at full speed, which may
have filled the one disk that the log nodes sync to. In the second run the slow windows were those in which five servers started on the log nodes' seven cores.
Neither would happen on separate machines, but no run shows that. In `tarn bench dense`, one rebuild took the save p99 from 4 to 6 ms to 8 to 14.

The next step is to give the scenario's log nodes their own cores and disk. The scenario is the test, and is not in CI.
