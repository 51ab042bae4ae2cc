# Starting 24 JVMs on a small machine

**Problem.** The local cluster must be the real thing, one process per node, so that `kill -9` and `SIGSTOP` mean what
they say. It must also run on 2 cores and 8 GiB. The first demo, pinned to two cores of a busy 32-core machine, took
169 s and 331 s of CPU: it was bound by CPU throughout, mostly by loading and compiling classes in every JVM.

All figures here come from that busy machine, so they are rough.

## Options for start-up

CPU seconds for a controller's first seconds, with the serial collector and only the quick compiler:

| Option | CPU | Its cost |
|---|---|---|
| No cache | 2.8 | |
| A class-data archive from a recorded class list | 1.9 | 7 s after each build, and a class list to keep current |
| An ahead-of-time cache from a training run | 2.1 | 10 s after each build, and a training program; a log node gained nothing |
| Higher compile thresholds | 2.5 | A slower warm-up |
| The interpreter alone | 3.2 | |

Running all roles inside one JVM would be cheapest, but then no single node could be killed or paused.

**Choice.** No cache: on a fresh clone, making it takes back much of what it saves, and it would slow every rebuild.
It remains the next step for a packaged release, which is built once. Instead:

- With more than three nodes to a core, the nodes use the serial collector and only the quick compiler.
- `MetaspaceSize` is raised. Loading classes had set off two full collections in the nodes examined, about 1 s each.
- The demo leaves out gateways and standby controllers, and scales its load to the machine. It then took 104 s.

**Wrong guess.** Memory was expected to be the limit. All 24 nodes took about 5 GB, even with generous heaps. Idle CPU
is the tighter one: with one dataset of 12 partitions, heartbeats and the log's polling used 1.5 of the two cores.
That is why the tests delete their datasets after each class.

## Knowing a node's process

A pid file alone can name another program after a reboot. A start time is derived from the boot time, which moves
when the clock is set. So a process counts as a node only if its command line ends with that node's role, name and
cluster file. This also treats a zombie as down.

## Building under running nodes

Versioned build folders would need to know when the last node of an old one has exited. Instead each jar is replaced
by a rename, and a node opens all its jars as it starts, so it keeps the old files for as long as it runs.

## Hundreds of servers

A server in its own process took about 350 MB, and 17 s of CPU to start, so 3 × 200 didn't fit on 32 cores and 128 GB.

| Option | Verdict |
|---|---|
| Servers share a process and its compiled code, and nothing else | Built. Each runs exactly as it does alone |
| They share threads, Kafka clients or the control state too | Not built. It would save memory, but hide the connections and polls that a test at this size is meant to show |
| Any servers share a process | No. Only those of one zone do, so that a killed process costs a partition one replica |

A region of over 32 servers has six zones. Two servers of each zone have their own processes. There is a log node for every 40 servers,
because one with 20,000 descriptors refused a push into 7,500 partitions: it can keep 6,458 open.

`trials/feed/large.py` starts a cluster, creates a dataset, pushes 100,000 rows, streams to half of them, pushes again and checks 100 keys.
These are single runs on a shared virtual machine, with files in memory. Lean nodes have only the quick compiler.

| Servers; cores | Partitions | Start | Idle | Then |
|---|--:|--:|---|---|
| 1 × 100, lean; 4 | 100 | 25 s | 1.1 cores and 6.4 GB, with data | All steps passed. The pushes took 17 and 9 s |
| 1 × 200, lean, one log node; 4 | 200 | 35 s | 1.8 cores and 9.3 GB, with data | All steps passed, but the pushes took 100 and 43 s, and lag passed 10 s |
| 3 × 200, both compilers; 32 | 7,500 | 74 s | 6.4 cores and 31 GB, empty. The servers took 3.4 cores, and the log 2.4 | **Failed.** The dataset wasn't served within 60 s, and memory passed 58 GB |
| The same | 200 | 55 s | | **Failed** in the first push, at a load average of 1,100 |

In both failures the log's quorum was starved, copies fell out of sync, and leaders turned to heartbeats. Keeping the optimising compiler was a wish to measure
tails at this size. The guess is that its work in 78 processes caused the overload; no profile was taken. Large clusters are now lean, and **that has not
been run at 3 × 200, nor has anything at 3 × 300.** A second suspect is that each process has a session of its own, so Linux gives a log node no more CPU than a lone server.

Lean clusters were then run once each on a quiet 32-core virtual machine:

- 3 × 200 with 200 partitions passed all steps. It started in 31 s, and idled on 9.0 cores and 34 GB with data.
- 3 × 300 started in 32 s, but its push failed. The machine had 32,626 tasks, so a limit on threads is the guess. The exception was not kept.
- 100 datasets were created, pushed and streamed to. The run's time limit cut off their swap.

With 16 fewer threads for each server, 3 × 300 passed, and so did 7,500 partitions and the 100 datasets. See [thousands of partitions](thousands-of-partitions.md).
