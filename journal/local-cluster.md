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
