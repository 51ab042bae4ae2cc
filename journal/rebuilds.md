# Admitting rebuilds

## The problem

Servers pace their own copies, but the controller admitted rebuilds blindly. Reading its code showed three gaps; none
had been seen in a run. It ignored reported latency and lag. A server back with an empty disk copied everything without
being counted. And a replica that was up but never served kept its place for good.

## Options

None of the alternatives was measured.

| Question | Options | Choice |
|---|---|---|
| Who judges strain | The controller, from p99 and lag; or the server, which already does for its byte rate | The server. It reports one flag, so the thresholds exist once |
| What strain does | Stop admitting; or admit one at a time | One at a time. A region that is short of servers is always strained, and must still be able to grow. A partition with one replica left ignores it |
| An empty disk | Make its replicas wait for admission; or count them | Count them. Waiting would put the controller on the path of recovery |
| When a replica is stuck | After a fixed time; or after a time without progress | 2 min without another MiB on disk, since a sound copy of gigabytes can take far longer |

A replica is blamed only while another of its partition serves with little lag, or an outage of the log would condemn
them all. One that halted because the log lost records is never replaced, since dropping it would delete the evidence.
The planner is a pure function and would choose the broken server again, as the emptiest. So that server gets nothing
new for 10 min.

## A drained server keeps its replicas for 30 s

A drain used to empty the server at once. Most drains are for a restart, and after one, clients returned in 1.5 to 2.3 s
even with tiny data, against a target of 2 s.

| Option | Result |
|---|---|
| Forget suspicions sooner in the client. The first guess, tried twice | Little: the server had nothing to serve until it was rebuilt. One rule is left, that a server which enters service starts afresh |
| Never move a drained server's replicas | A drain is also how a server is emptied for good |
| **Wait as long as for a server that is down** | Chosen. Clients leave at once, and return in 0.4 to 0.5 s. A longer drain still ends in a rebuild |

## Pacing copies

The figures are with [those of 0.1.0](figures-0.1.0.md#a-mass-rebuild).

| Seen | Cause | Change |
|---|---|---|
| An idle rebuild ran at 366 MB/s against a plain copy's 1,698 | The rate began at 128 MiB/s and doubled twice a second. One thread took 1.7 s to receive 1.8 GB, and the seal read everything again | Start at the full rate, receive on several threads, and index while appending |
| A slow rate came in bursts of 16 MiB | Steps were charged when they ended, so eight started together | Charge in advance |
| Servers with 20 reads a second held their copies at the floor | The p99 of 40 reads is the slowest one | With few reads, use a lower percentile |
| A wiped leader read a running push from the log again | Only a peer with the whole base counted as a donor | A peer in the region that has more of it counts too |
| Read p99 of 5 to 13 ms in a mass rebuild, with the budgets near their floor | Six JVMs started, and a push job ran, on the cores of the measured servers and of the load generator | The scenario gives those their own cores |

## Copies evicted hot pages

The guess was that Linux keeps pages that are used once apart from hot ones. But a copy's pages are written and then read
by two followers, which makes them look hot. In a 512 MiB cgroup, 250 MiB of mapped data was read at random while a base of
1.5 GB was appended and each block read twice.

| | Hot reads that went to the disk, while receiving | While sending |
|---|---|---|
| Left to the kernel | 52% | 76% |
| `POSIX_FADV_DONTNEED` behind the copy | None of 150,000 | None |

Always dropping the pages, or direct I/O, would leave each new base cold even where memory is plentiful, so they are dropped
only while free memory is short. The advice passes over mapped pages, which makes it safe on a base that is being served.

## The budget prolonged an outage

A test cut the power of every node during a burst of 64 KB writes to one partition. The log was back in 12 s, but
that partition answered nowhere for 62 s. Stream stores aren't synced, so each replica had to fetch the burst again, and did so
at 4 to 13 MB/s, to protect the latency of other datasets' reads. The fault scenarios never lose enough bytes to show this.

| Option | Result |
|---|---|
| Sync stream stores | Not tried. It costs every write, and does nothing for wiped disks |
| A higher floor | Not tried. Any floor is too low for some backlog, and it would hurt reads in every rebuild |
| **Don't pace a replica that reads the log because no peer can serve** | Chosen, for streams and bases. The partition then answered after 17 s, most of it the log starting. Copies from peers stay paced, so the others follow slowly once one serves |

## A budget that swung

A tester, a model, saw the rate go between 8 and 525 MiB/s within one rebuild, and guessed that the baseline learned pauses as normal. The cause was plainer. The
budget was adjusted twice a second by the p99 of the last one to two seconds, so one pause halved it up to four times. On a quiet 32-core virtual machine a push's
budget fell from 198 to 33 MB/s between two samples 2 s apart, and the push of 40 s took 45.

| Option | Result |
|---|---|
| Ignore the signal for 2 s after each cut | Not built. A rate that really does harm would last that long |
| **Judge each period by its own reads. Cut by a quarter first, halve only if the harm lasts, and creep near the rate that did it** | Chosen. In `BudgetTest`, one bad period in eight leaves the rate above 550 of 800 MiB/s |

## Bases from the log

Busy peers give a rebuild only what their reads can spare. A prototype got 125 MB/s from them, and 550 from the log with no budget at the target.

| Question | Options | Choice |
|---|---|---|
| How the cap is shared | An equal part for every rebuild; or turns | Turns, one for each log node at 512 MiB/s. Among hundreds of rebuilds an equal part is less than the peers give, and the log would seek among all of them |
| Where turns are kept | In the control log; or in the controller's memory, given in the answer to a report | In memory. A turn lapses after 5 s, so a change of controller can double the cap for that long, and no more |
| When a peer is busy | When its budget has fallen; or by its rate of reads | From 1,000 keys a second. A budget starts low beside any reads at all, so it says nothing before the copy has run |

The cap holds for a region's log nodes on average. A base's partitions are spread over all of them, so two rebuilds can read from one node at the same moment.
None of the alternatives was measured.

## The live stream first

[H1420](bugs/H1420-stale-reads-during-a-rebuild.md) has the cause. These are runs of its command, with 24 JVMs on five cores of a shared machine, which were always full. Each figure is the highest lag of a serving replica in a healthy region.

| Build | Highest lag, s | Values that broke Fresh |
|---|---|---|
| Before | 27.1 | 140 |
| With all changes, three runs | 8.8, 7.9, 6.5 | None |
| With all but the spare threads' rest | 30.2 | 10 |

Compilers shared the cores for a part of the first run with all changes, and of the run without the rest. So that last row suggests that the rest matters most, but doesn't prove it. The other changes were not run alone.

| Option | Result |
|---|---|
| Lower the spare threads' priority in a crowded cluster too | Not tried. Other processes would starve them, which is why ranks are off there |
| Lower the budgets' floors | Not tried. The jobs that took the CPU move few bytes |
| **Rest the spare threads for seven times what their last job waited,** while a replica is held up | Chosen. Their share of a lagging server's CPU fell from a quarter to a tenth. With idle cores a job waits for nothing, so nothing rests |

[The order of work](order-of-work.md) has since replaced these rests.

They don't rest while the server heads a partition that it doesn't serve, since that would prolong an outage. My first version lacked that, which I found by reading.

The live threads then get about half of such a server's CPU, and are still full. Nearly all of it goes to folding the merges of a few hot keys, so a stream that outgrows a server still breaks Fresh.
In the first run after the fix, with a compiler on the same cores, 17 writes stalled for 10 to 12 s as the wiped region started. A few reads ended late in runs before and after the fix.

## A late log

Any replica that lagged by 2.5 to 10 s used to cut its server's budgets, so a late log would have slowed every server at once. Now only a replica that its own server holds up counts.
`trials/late-log` adds 3 s to every replica's lag, and moves 1.5 GB between three servers in memory, on five cores and without reads. It doesn't slow the log's records themselves.

| MB/s | Target | Before, one run | After, two runs |
|---|--:|--:|--:|
| A push, from its first row until it is served | 100 | 33 | 178, 203 |
| A rebuild's bases | 300 | 25 | 969, 1,126 |

## Many sources

A base came from the first peer in line that had it, or else all of a server's bases came from the log. Blocks lie at the same offsets in every copy, so any chunk can come from any peer.

| Question | Options | Choice |
|---|---|---|
| Which peer | One for each base, in rotation; or the quickest for each chunk | The quickest, by the time that its recent chunks took. That includes the way and the wait for its budget, so one rule covers busy neighbours and other regions |
| When other regions count | Always; or while all neighbours are busy | While they are busy. Bytes between regions cost money, and an idle neighbour is quicker |
| A turn at the log | Drop it; keep it for all bases; or for four at a time | Four. For all, its 512 MiB/s was a ceiling, and a single region has no other source to add |
| Chunks under way | Eight; or up to 48 for rebuilds | 48, within a sixteenth of the heap. Eight can't cover a way of 80 ms. Pushes keep eight, since their bursts would hit reads |

None of the alternatives was measured. `bench bulk --only rebuild --rebuild-mb 1200`, in memory on five cores, gave 254 MB/s with a read p99 of 4.6 ms. The build before gave 81 and 7.8, but other tests began
to share its cores, so that pair proves little. [Scattered placement](scattered-placement.md#a-lost-server) has the run with 12 servers.

A stream store still comes from one peer, since stores cut their chunks at different offsets. In a scattered dataset that makes six sources.

## The fixed delay

A rebuild beside reads took about 13 s whatever its size. `bench clients lost-server` now prints it second by second. This is one run of 2 GB, with three one-core servers and a log on five cores, in memory, before the change below.

| Second | Bases, MB | Of those from the log | Streams, MB | Replicas that serve, of 24 | Its own budget, MB/s | A peer's |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 19 | 3 | 6 | 0 | 25 | 15 |
| 3 | 92 | 37 | 16 | 0 | 84 | 31 |
| 5 | 388 | 272 | 35 | 0 | 528 | 18 |
| 7 | 930 | 703 | 70 | 3 | 424 | 31 |
| 9 | 1,371 | 980 | 161 | 11 | 175 | 11 |
| 12 | 1,800 | 1,358 | 173 | 21 | 54 | 8 |

The guesses had been the cold JVM, the rehearsal and the stream's catch-up. It was the budgets, in three ways.

1. **The empty server paced itself** for its first 4 s. Gets that it only refused made it count as busy, which set its budget to twice the floor. A server that serves nothing now counts as idle, unless those gets are slow.
2. **Beside reads a budget grew by a quarter** twice a second, so from 8 MB/s it took 6 s to reach 100. A rebuild now doubles it, unless it is between a third and twice the rate that last did harm. Pushes grow as before.
3. **Streams weren't counted.** They come only from peers, within those budgets, and were 173 MB here. So "0.3 GB" was more than that. The benchmark now counts them.

Never pacing a server that serves nothing was tried first. `RebuildTest` demands that slow reads pace a restarted replica, so that was taken back. What is left is the last rows: once some replicas serve, their reads meet a cold JVM and cut the budget.
A server with its own machine warms up before clients come, which this benchmark's doesn't.

In `BudgetTest` a rebuild now passes 700 MiB/s after 3 s. The doubling was later measured by itself, with the next section's rule and five-core shape. A peer's budget passed 100 MB/s after 2 s in both runs with it,
and after 6 s in a run without it. **The rebuild as a whole was no quicker:** 404 and 432 MB/s against 413, since the log gave what the peers did not, and the receiver's cores were probably the limit.

## A returning server gives up its reads

The target is 15 GB from busy peers at 800 MB/s, with a read p99 of 5 ms. On a quiet 32-core virtual machine, commit e92f039a got **about 100 MB/s, and had not finished after 110 s.**

    ./tarn bench clients lost-server --server-mb 300 --ballast-mb 14700 --peak 8000

A trial build logged each period's judgement, with three servers on five cores. Once its small replicas served, the returning server got one to three reads a second, since clients found it slow. Each took its cold JVM 10 to 20 ms,
and so cut its budget for receiving, which paces the log's turn too. The peer that I followed answered 20,000 keys a second, and its budget fell only because less was asked of it. One more cut came before any copy had begun: a refused get took 10 ms,
and in another run 144, and the budget fell from 8,590 MB/s to 12. `ReadBaseline` can't excuse such reads, because it learns only while copies are at their floor.

| Option | Result |
|---|---|
| Cut a budget only in periods with copies | Not built. It spares the first cut alone, and a restarted replica would take its backlog unpaced for a period, which `RebuildTest` forbids |
| Ignore periods with few reads | Not built. No number suits both a quiet region and a busy one, and the reads would still be slow |
| Clients avoid every server until all its replicas serve | Not built. It would change every restart, and one stuck replica would cost a whole server |
| **When slow reads would cut the rebuild of a server that came back without its bases, the reads give way** | Chosen. Its neighbours had those reads while it was away |

The server reports that it is warming, which clients and controllers of 0.5.0 understand, and then gets under 1% of its reads. Those no longer count for its budgets, while a lagging stream still does. It ends when the bases are whole, or when nothing has arrived for 10 s.
Reads still pace it if one of its partitions has no other server in the region that is up, undrained and not warming. A server that has been whole since its start keeps its reads, so a drain's many receivers don't all stand aside.

These are runs in turn on a quiet 32-core virtual machine, of e92f039a with and without the rule, beside 440,000 keys a second. The peers' files were in memory, so that a run loads its 60 GB in under a minute, and the returning server's were on the disk. No read failed in the five runs that reported.

    JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=/dev/shm ./tarn bench clients lost-server --server-mb 300 --ballast-mb 14700 --peak 8000 \
        --rebuild-seconds 33 --rebuild-in /var/tmp

| Build | MB/s | Rebuilt | From the log, GB | Read p99 in each 10 s, ms |
|---|--:|---|--:|---|
| Before | | Its data took twice as long to load, and my limit of 200 s ended it | | |
| After | 541 | 15.1 GB in 28 s | 11.3 | 13.0, 20.5, 22.9, 7.0 |
| Before | 73 | 2.4 GB in 33 s, unfinished | 1.9 | 42.0, 4.8, 4.5, 3.2 |
| After | 562 | 15.1 GB in 27 s | 10.7 | 11.1, 12.9, 5.2, 3.6 |
| Before | 102 | 3.4 GB in 33 s, unfinished | 2.8 | 9.7, 8.3, 3.4, 3.1 |
| After | 569 | 15.1 GB in 26 s | 10.2 | 14.9, 7.7, 4.0, 3.0 |

**The rebuild is about six times as fast, and both targets are missed.** In the second and third windows, reads are slower than they were beside the slow rebuild. I found the cause of neither miss.

- **The rate** was about 820 MB/s from the third second to the tenth, with 530 from the log and 290 from the peers. After 8 to 9 GB it fell to about 450 in all three runs, and both sources gave less although the server's budget was open.
  The first four bases end just then, so the log's seats change hands. But the receiver may as well have run out of pages that the host had already supplied, or met the disk's limit. A run that receives into memory, and a profile of the receiver, would tell these apart.
- **The p99** is the clients', so it doesn't say whether a source missed 5 ms. The returning server shares three of its four cores with the generator's collector, and those were 74 to 86% busy. It also runs without thread ranks or a warm-up, unlike a server with its own machine.
  But the sources paid too: a key cost them 13.7 to 15.2 µs against 11.9, copies included, and the first window's median rose from 1.1 ms to between 1.5 and 2.1.

With three servers on five shared cores and 4.3 GB, the rule gave 404 and 432 MB/s against 240 in one run. The generator's p99 was over 10 ms there with either build.
One run, of the build without doubling, nearly stopped after 2 s and moved 17 MB/s, with its budget open and both sources stalled. The machine's disk was shared, and the kernel had counted long waits for it in those minutes. That was not proved to be the cause, and a second run didn't stall.

A server that stood aside is ready as soon as its replicas serve, while clients take 7 s more to come back in full.

## One limiter

`Budget`, `LogTurn`, `Quotas` and `WriteDebts` each keep a time until which they have been paid. That is a field and one or two lines in each, and they differ in their burst, in when they charge and in their locking.
A shared class would have more lines than it replaced, so it was not written.

## Other runs for release 0.1.0

The manual's mass rebuild is of commit `0fb2bc4`.
The unlimited run is of commit `98c2b9b`, on 30 of the cores. The margin depends on the machine. On a slower one, commit
`ab273c9` had 4.8 ms with budgets and 23 ms without. On 22 cores the rebuild took 89 s, and two windows **missed** the target,
with 5.4 and 18 ms. With all processes sharing their cores, an earlier build had 6.8 and 13 ms in two runs.

The idle rebuild, against a target of 70%:

| | Rebuild | Plain copy | |
|---|---|---|---|
| Two runs of commit `ab273c9`, alone on another machine | 1,227 and 1,244 MB/s | 1,474 and 1,552 MB/s | 83% and 80% |
| The same, on 8 cores under a profiler | 710 MB/s | 1,530 MB/s | **Missed:** 46% |

## Long runs for release 0.1.0

`level-pushes` and `level-stream` ran once each at commit `e99a678`, side by side on 10 cores that builds used too. The stream's
index was then on the heap, and a checkpoint held whole rows. The figures are one region's peaks in each third of the run.

| | 20 pushes | No push |
|---|---|---|
| Servers: disk, MB | 479, 489, 496 | 490, 600, 527 |
| Servers: heap after a collection, MB | 98, 93, 92 | 97, 111, 107 |
| Servers: threads | 284, 279, 274 | 282, 274, 272 |
| Servers: descriptors | 905, 907, 906 | 901, 902, 904 |
| Log node: disk, MB | 549, 614, 609 | 623, 558, 629 |
| Log node: heap, MB | 48, 49, 49 | 50, 49, 50 |
| Log node: threads | 117, 114, 114 | 118, 116, 115 |
| Log node: descriptors | 294, 295, 291 | 310, 309, 306 |
| Failed reads and writes | None | None |
| p99 in the worst 10 s: a save, and a read | 762 and 549 ms | 406 and 13 ms |

The controllers were flat. The 549 ms is one window, whose cause is not known; the next worst had 25 ms.
