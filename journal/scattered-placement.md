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
| **Trade whole blocks of one way and size, to lower the squares of the excess** | Chosen. New datasets get exactly 16 neighbours from 51 servers on |

No number of ways is stored, since repairs need none. The only state is the list of regions that have yet to finish what an operator asked, which needs format 6. A controller of 0.5.0
sees an ordinary placement, and leaves it alone.

## What the planner makes

These use the real planner, three zones, and a greedy cover of 300 random batches of 100 keys. The times are single plans on a shared machine.

| Servers, partitions | Neighbours | Messages: slices; 4 ways; 8 ways | First plan, ms | Scattering slices: replicas copied; plans; longest plan, ms |
|---|--:|---|--:|---|
| 12, 48 | 8 | 4.0; 4.1; the same | 34 | 50%; 7; 3 |
| 24, 192 | 14.8 | 8.0; 9.6; 9.1 | 14 | 77%; 28; 4 |
| 51, 272 | 16 | 17.0; 19.3; 19.9 | 14 | 69%; 23; 3 |
| 150, 7,500 | 16 | 43.5; 37.9; 38.0 | 54 | 68%; 114; 47 |
| 300, 1,500 | 16 | 63.4; 52.5; 51.6 | 35 | 66%; 22; 7 |
| 1,500, 7,500 | 16 | 90.7; 81.6; 80.6 | 364 | 74%; 38; 90 |
| 1,500, 32,768 | 16 | 90.7; 81.7; 80.5 | 540 | Not run |

Four ways save as many messages as eight. Eight were kept for the sources of a rebuild. With a zone for each server, 12 servers took 4.2 messages when new, and 6.0 after scattering slices.
A trade that the budget admits bit by bit sometimes leaves a block in two parts: 150 dense servers ended with 18.8 neighbours.

**A replaced server must get its blocks back,** or the placement decays into a random one with a poll for each partition. A server used to give up first those partitions whose other servers it shared
least with, among its first 64. After one of 150 servers was lost and came back, it had 65 to 95 neighbours. Now a server first gives up the partitions whose set of servers is rarest on it, and that leaves 26 to 40.

## The feed

A follower has one poll for each leader, and each costs about 4.5% of what a server spends when idle or following a light stream. Leaders were balanced one partition at a time, which made 8.8 polls
on 24 servers and 12 to 15 on 150. Now a block has one leader, which makes 5.3. The price is that a server leads two or three blocks of its eight.

My first rule called a set of partitions a block if it was small for its *leader*. Leads were then joined and parted for ever, which the planner's random tests caught.

FEED

## A lost server

LOST

## What is left

- Regions of 6 to 11 servers keep slices, and so [H155](bugs/H155-slices-cost-copies-in-small-regions.md). Two ways would give the three pairs that its entry describes, but the main job's figures rest on those regions, and were not measured with them.
- Three dead servers in three zones are about eight times as likely to leave a partition to other regions. That is the model's figure: 0.32% against 0.04% on 150 servers.
- Until a lost server is replaced, its partitions are strays on many others, and each adds polls.
