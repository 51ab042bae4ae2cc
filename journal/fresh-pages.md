# Fresh huge pages that stall a server's reads

## The problem

In [one run on a new virtual machine](stalls.md#beside-valkey), Tarn held no rate of `fan-out-1x15KB` while Valkey did. Its p99 stayed at 5.8 to 6.9 ms, and its p99.9 at 9 to 11, down to a core that was 60% busy.
We suspected the push. It writes a base in huge pages, and a kernel without preemption zeroes each without yielding. Spare files avoid new pages, but only on a server with under 2 GiB of data.

Figures are from five cores of a shared virtual machine with AMD EPYC cores and Linux 7.3. [`trials/stalls`](trials/stalls/README.md) has the tools.

## What a fresh page costs

We expected a machine that had just booted to show it. **It did not.** The cost depends on the host's state, and changed within minutes. Cells are ms for the first touch of 2 MiB, over 512 pages (`fresh.c`).

| When | Median | p90 | p99 | Longest |
|---|--:|--:|--:|--:|
| Minutes after the boot, in each of 14 GB | 0.24 to 0.26 | 0.26 to 0.29 | 0.3 to 0.9 | 1.0 |
| Three minutes later, while the host withheld 14 to 37% of the cores, in 2 GB | 0.3 | 0.9 and 1.6 | **7.0** | **11** |
| Two minutes after that, in 4 GB | 0.3 | 0.5 | 1.3 to 1.5 | 2.3 |

Our reading is that the host supplies a huge page of its own if it has one, and otherwise 512 small ones. This guest also hands freed memory back after 2 s, so a machine that has run for long is not safe either.
The slow spell ended before we could trace a server in it.

## A model of the slow host

`slow-host.c` makes each write that lengthens a file keep the core for 2.9 µs a KB, [as measured earlier](push-cost.md). One server without spares ran trials of 30 s at 14,000 keys a second, through a push and a swap.
Cells are ms, for the two windows in which the push wrote.

| Host | Pages | p99 | The trial's p99.9 |
|---|---|---|---|
| As it was | Huge | 3.5, 1.1 and 0.8, 0.9 | 5.8; 32, in a backlog after the push |
| Slow | Huge | **120, 6.1** and **6.0, 6.2** and **5.8, 6.3** | 152; 9.6; 9.7 |
| Slow | By the rule below | 3.5, 4.0 and 3.2, 4.1 and 4.1, 4.0 | 6.1; 5.9; 6.2 |
| Slow, in a second model | Huge | **6.2, 6.3** | 8.0 |
| | By the rule | 1.9, 1.1 and 1.6, 1.1 and 1.6, 1.0 | 4.0; 15; 3.6 |

The first model stalled at a real-time rank, whose time the scheduler doesn't charge, so the push kept the core through up to eight small steps. The second makes a small step's stall from a real page.
That errs the other way, as the push then took only two thirds of the CPU. Only the second is kept. The backlog of 120 ms was not traced.

So the model gives the failed run's figures. All four trials failed without the rule, and all six held with it. **That is strong evidence, but the failed run itself was not traced, and the rule has not met a real slow host.**

## The options

| Option | Verdict |
|---|---|
| Always small pages | Simplest. The read thread took 28.1 to 28.7 µs a key on `fan-out-1x15KB`, against 27.2 to 28.4 with huge pages, in three trials each that took turns. With values of 1 KB a random copy took [92 ns against 69](read-path.md) in C, which would be 3% of a key. That was not measured in a server |
| Small pages first, and `MADV_COLLAPSE` later | Not built. A collapse takes a fresh huge page too |
| Touch small pages and free them, so that the next huge page is one that the host has supplied | Not built. Nothing makes the kernel hand out those pages next, and it would zero everything twice |
| Take the fault on another core | Not built. A busy server has a read thread on each |
| **Time each huge page, and use small ones for a while after a slow one** | Chosen. A healthy host loses nothing |

The rule is in `HugePages`. A step that took 3 ms of its thread's own time is followed by 7 s of small pages, which makes such stalls a thousandth of the time. It covers writes to files, collapses, and new index tables.
It applies only while gets arrive, so a server that loads its files before it serves still gets huge pages.

**The price** is that pages which were made small stay small until the file is loaded again or replaced. A host with a few slow pages among fast ones thus gets mostly small pages.
The rule doesn't cover the JVM's heap as it grows, nor buffers that a read thread touches for the first time.
