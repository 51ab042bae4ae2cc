# Scattered placement

## The problem

In slices, three servers hold the same partitions. A dead one puts half as much load again on the other two, which are also its only sources.
A model of 150 servers said that 15 neighbours would get 9% more each, and that a batch-get would send 12% fewer messages. It also said that
small regions would send up to a fifth more, and each neighbour is another peer to poll. So both were built, and measured.

## The algorithm

There is one, with one parameter: the number of **ways**. A new dataset is cut into slices as before. Its partitions take turns among the ways, and those of one way on the
same servers are a block. Servers then trade places in blocks until no two share more than one. One way makes no trade, and leaves slices. An existing dataset makes the same trades with copies.

| Option | Result |
|---|---|
| Compute the scattered layout from the ring, and move toward it | Not built. Any change of members during the hours of moves would change the goal, and begin them again |
| Keep the limit on shared partitions as a standing rule | Not built. A repair or a region's growth would then cause further moves, and break the bound on what a change moves |
| Trade single partitions, and never take a pair past the limit | Built first. With 12 servers it got stuck with pairs that shared 9 of 12 partitions, and with 150 it made 11.5 neighbours where 8 were meant |
| **Trade whole blocks of one way and size, to lower the squares of the excess** | Chosen. New datasets get two neighbours for each way, or slightly fewer in small regions |

No number of ways is stored, since repairs need none. The only state is the list of regions that have yet to finish what an operator asked, which needs format 6. A controller of 0.5.0
sees an ordinary placement, and leaves it alone.

## What the planner makes

These use the real planner, three zones, and a greedy cover of 300 random batches of 100 keys. The times are single plans on a shared machine.

| Servers, partitions | Messages: slices; 4 ways; **6**; 8 | Neighbours with 6 | First plan, ms | Scattering slices: replicas copied; plans; longest plan, ms |
|---|---|--:|--:|---|
| 12, 48, which allows only 4 ways | 4.0; 4.1 | 8 | 34 | 50%; 7; 7 |
| 24, 192 | 8.0; 9.6; 9.4; 9.1 | 11.8 | 12 | 69%; 18; 9 |
| 51, 272 | 17.0; 19.3; 19.7; 19.9 | 11.9 | 16 | 67%; 19; 7 |
| 150, 7,500 | 43.5; 37.9; 38.1; 38.0 | 12 | 137 | 57%; 92; 59 |
| 300, 1,500 | 63.4; 52.5; 51.7; 51.6 | 12 | 26 | 61%; 16; 7 |
| 1,500, 7,500 | 90.7; 81.6; 80.8; 80.6 | 12 | 497 | 70%; 35; 136 |
| 1,500, 32,768 | 90.7; 81.7; 80.7; 80.5 | 12 | 828 | Not run |

With three zones, any one of them covers a batch. With a zone for each server, free trades lost that: 12, 15 and 24 servers took up to 6.0, 7.2 and 11.4 messages. Preferring trades within
every third server of the ring changed little, since one exception spoils such a column. Requiring it gave 4.0, 5.6 and 9.4. With four or five zones that left 12 servers hardly scattered, so there trades stay free.

A trade that the budget admits bit by bit sometimes leaves a block in two parts: with eight ways, 150 dense
servers ended with 18.8 neighbours. I did not find out why.

**A replaced server must get its blocks back,** or the placement decays into a random one with a poll for each partition. A server used to give up first those partitions whose other servers it shared
least with, among its first 64. After one of 150 servers was lost and came back, it had 65 to 95 neighbours in place of 16. Now a server first gives up the partitions whose set of servers is rarest on it. That left 26 to 40, and with six ways 12 to 24.

On 3 × 1,500 real servers, a read took 82 messages in place of 91, and 90% of a lost tenth's rebuilds had ended after 52 s in place of 60. Those are single runs of builds that differ in much else.
The active controller's loop took 20% of a core in place of 42. It now looks up each replica's report once for a plan, and no longer plans whenever any one server has calmed down.

## The feed

A follower has one poll for each server that leads any of its partitions. These runs have 24 one-core servers on four shared cores, 192 partitions, and 2,400 updates of 1 KB a second. The JVMs were under a minute old.

    TARN_ONLY_SLICES=false PIN=0,1,2,3 REST=3,4 trials/feed/cost.py 1 24 p192 w2400,1024,25 w2400,1024,12 i4 i10

| Placement | Polls | Percent of a core beside the stream, in each run | Idle |
|---|--:|---|---|
| Slices | 2 | 5.0, 4.7, 4.6, 4.5, 4.7 | 1.17, 1.29, 1.10, 1.09, 1.17 |
| 8 ways, leaders chosen for each partition | 8.8 | 6.5 | 1.55 |
| 8 ways, one leader for each block | 5.3 | 5.9, 6.3 | 1.35, 1.41 |
| **6 ways, one leader for each block** | 4 | 5.8, 5.3 | 1.18, 1.34 |

The target was a fifth more than slices. Six ways cost 18% more beside the stream and 8% more idle, by the means, but one of the two runs cost 24% more. The extra is wake-ups, about 30 a second.
Four later runs, in the order slices, scattered, scattered, slices, gave 4.5, 5.3, 5.6 and 4.8% beside the stream, and 1.14, 1.15, 1.22 and 1.03% idle. That is 17% and 9% more, so the target is met, by little.
So the default is six ways, and not the eight that were planned. Each server then leads just two blocks. Polling all leaders on one beat would save more, but would delay every follower, and was not built.

My first rule called a set of partitions a block if it was small for its *leader*. Leads were then joined and parted for ever, which the planner's random tests caught. Handing over one block at a time left
some servers with one and some with three, so leads are now passed along chains.

## A lost server

`trials/scatter/shares.py` counts the keys that eight real clients read from 12 servers, which share five cores. In its one run, the busiest server had 1.05 times the mean. With that one dead, the busiest had 1.23 times,
and the dead one's zone 0.8 to 0.9. That suggests 85% of the peak, where slices have 67% by arithmetic. A batch then took 4.9 messages in place of 4.1.

`bench clients lost-server` had never ended, because plain keys cost its generator as much as the servers. It now scores embeddings of 14 KB: a key costs a server 10.5 µs and the generator 4.5, whose cores are a quarter busy at the peak.
It also restarted the dead server between trials, at 35 s each, and now pauses the controllers instead. Its first run on 32 cores held 801,000 keys a second, with a client that had no greedy cover and sent 6 messages a read.
My time limit ended that run just after the kill. These are single runs of commit 56560477 on a quiet 32-core virtual machine, with `--server-mb 300`.

| Thousand keys a second | All well | Messages a read | One dead | Messages a read | Share |
|---|--:|--:|--:|--:|--:|
| Slices | 923 | 4.0 | 588 | 4.0 | 64% |
| Scattered | 798 | 5.0 | 841 | 5.8 | 105% |

A dead server can't raise the peak. The healthy search ends at the first whole trial that fails, and one failed with a p99 of 5.25 ms, so 798 is too low. Against the slices' healthy peak, the scattered region holds 91% with one dead.
So it holds 1.43 times as much after a failure, and perhaps up to 14% less before one, since busy clients spread a read over more servers. A region is sized for the failure, so scattering starts at 12 servers.

**The rebuild missed its target of 800 MB/s,** and was not run at 15 GB [until later](rebuilds.md#a-returning-server-gives-up-its-reads). Beside 440,000 keys a second, 3 GB took 14.4 s, which is 209 MB/s, with a read p99 of 2.9 ms and no failed read. The log gave 1.9 GB of that.
But 0.3 GB took 13 s, and 5 s with slices. [The entry on rebuilds](rebuilds.md#the-fixed-delay) has the cause.

## What it costs when all is well

The two searches above couldn't tell a cost from chance. These are fixed rates on the same shape, in the order slices, scattered, scattered, slices, on a quiet 32-core virtual machine (commit fbb02407 before its rebase).

    TARN_ONLY_SLICES=true ./tarn bench ladder --shape lost-server --keys 78125 62k 69k 76k

| Thousand keys a second and core | Slices: p99, ms | µs a key | Messages | Scattered: p99, ms | µs a key | Messages |
|--:|---|---|--:|---|---|---|
| 62 | 3.1, 3.2 | 9.0, 9.2 | 4.0 | 4.5, 3.7 | 10.8, 10.3 | 5.3, 5.2 |
| 69 | 3.3, 10.0 | 8.6, 8.9 | 4.0 | 5.4, 5.2 | 10.7, 10.2 | 5.5, 5.6 |
| 76 | Cut off by my time limit, 4.8 | 8.8 | 4.0 | 7.7, 6.1 | 10.9, 10.4 | 5.8, 5.6 |

**The cost is real: about 18% more CPU for a key, and 10 to 18% of the peak.** My guess had been 3%, and that the rest was the search's noise. It comes with the extra messages, at about 110 µs each, since each carries a query of 14 KB.
Plain reads were not measured so, and their messages are cheaper. Any one zone would cover a batch with four, but the greedy cover leaves the zone as soon as servers' costs differ, and so more often as the load rises.
A client that knew the zones could get that back: a model gave 4.0 messages in place of 4.6.

**The choice stays at 12 servers.** A region must hold its load with a server dead. Slices then held 49,000 keys a core, and the scattered region holds 62,000 when well and held 70,000 in its one search without a server.
That argument doesn't cover the loss of a whole zone, which costs both a third and was not measured.

## The upgrade

`trials/scatter/upgrade.py` rolls one region of 12 servers from release 0.5.0, while a gateway of that release adds to keys and checks 100 values after each write. In its one run, 2,143 writes and 2,210 reads all succeeded and were right.
A new controller scattered a new dataset over old servers, and an old controller then took over and moved nothing. `tarn dataset scatter` was refused in format 5, and in format 6 took the old dataset from 2 neighbours to 8 in 4 s.
`tarn verify` found all replicas alike. It has one log node and 20,000 small rows, and CI doesn't run it.

## What is left

- Regions of 6 to 11 servers keep slices, and so [H155](bugs/H155-slices-cost-copies-in-small-regions.md). Scattering would cure it, and its entry says why that isn't done.
- Three dead servers in three zones are six times as likely to leave a partition to other regions: by arithmetic, 0.24% against 0.04% on 150 servers.
- A growing dataset's new partitions are scattered even if its old ones lie in slices.
- With four or five zones, a small region sends more messages than the table says.
- Until a lost server is replaced, its partitions are strays on many others, and each adds polls.
