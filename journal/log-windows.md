# Copying the log between far regions

## The problem

A log node took about 25 MB/s of a push, and a save beside it took 6 to 11 s at p99. An earlier study blamed the one fetcher through which a
follower copied everything from a leader. Its link was a proxy that only modelled TCP's window, so the first job was to check that.

`tarn bench bulk` delays IP packets in a network namespace, so the kernel's own TCP runs. The kernel had no netem. So a small C program
reads a TUN device, swaps each packet's addresses, and writes it back later. With segmentation offload one thread carried two copies of 350 MB/s.
The machines' default congestion control was BBR, and a namespace could not choose Cubic there. **Cubic is untested.**

The finding held: 23 MB/s and 6.1 s on five shared cores, and 25.8 MB/s and 11.4 s on a quiet 32-core virtual machine.

## The roofline

Linux's default send buffer of 4 MiB holds about 3 MB of data. An answer of 8 MiB then takes a little over three round trips, which over 80 ms
is 32 MB/s for each fetcher. The timeline of the old code showed just that: 23 to 33 MB in each second. Sixteen fetchers allow about 500 MB/s.
A leader's copies and system calls cost at least 3.7 CPU-seconds a GB, or 1,080 MB/s on four cores.

## Options

| Option | Result |
|---|---|
| Raise `tcp_wmem` | 2.4 times in the model. It needs root on every log node, and saves still wait behind the push |
| A fixed 16 fetchers for pushes and 8 for streams, by hash | 141 to 200 MB/s in the model. But each idle fetcher asks ten times a second, and finished pushes stay for days. By calculation that is 24 times the idle requests. A hash also gives some fetcher twice its share of 48 partitions, and a push goes at that one's pace |
| One fetcher that spreads its request over many connections | Not built. It replaces Kafka's sessions and truncation logic, and one thread would do all appends |
| Lanes that widen with their answers, straight to 16 | 326 and 356 MB in the two full seconds of one push on the quiet machine. **But on a link of 250 Mbit/s saves failed** |
| The same, with pushes yielding to the streams (chosen) | See below |

On five shared cores, with all eleven nodes and only the quick compiler, single runs:

| Link | Code | Push, MB/s | Save p50 / p99 beside it |
|---|---|--:|--:|
| 10 Gbit/s | Before | 23 | 300 ms / 6.1 s |
| | Lanes alone | 61, with the cores full | 789 ms / 2.2 s |
| | With a home region (three runs) | 40 to 61 | 410 to 640 ms / 0.8 to 1.3 s |
| | With yielding too | 73, and about 100 once wide | 196 ms / 0.71 s |
| 250 Mbit/s | Before | 16 | 547 ms / over 1% failed |
| | Lanes and a home region | 17 | 7.4 s / over 1% failed |
| | With yielding too | 15 | 1.2 s / 2.5 s |

The rows with yielding also had other work of the same day that made idle servers cheaper, so they don't show its gain alone at 10 Gbit/s.

On a quiet 32-core virtual machine, with four cores for each log node, one run each. These runs also had `trials/pacer-floor.patch`, which is not in the product.

| `tarn bench bulk --only push` | Push, MB/s | Save p50 / p99 beside it |
|---|--:|--:|
| Before: 0.5 GB, 48 partitions, files in memory | 25.8 | 269 ms / 11.4 s |
| 3 GB, 12 partitions, files in memory | 163, and 163 to 235 in each full second | 165 / 435 ms |
| 2 GB, 12 partitions, all eight copies on one disk | 130 | 157 / 277 ms |
| 1,024 partitions, in memory | About 120, by the growth of the farthest copy | Cut off by the run's time limit |
| 1,024 partitions, on the disk | About 35, likewise | Cut off |
| 1.2 GB, 48 partitions, links of 1 Gbit/s | About 60, likewise | Cut off |

At 163 MB/s the leader used 1.1 cores, so its CPU is not the limit. Four more runs, all that had 48 partitions on the fast link among them, were void, as the host withheld much of
the machine's CPU time. So before and after were not measured at the same number of partitions there.

A new topic's logs are now made together, with one sync of their folder, and the leader's epoch files are synced side by side. That change was not timed by itself.
On five cores, the streams' heartbeats of 1,024 partitions fill the machine, and making the logs still took 19 s.

## The choice

`FetchLanes` gives each leader a lane for streams, one for pushes and one for copies that are far behind. A lane has one fetcher until an
answer passes 1 MiB, and narrows again after 10 s. Kafka can already move partitions between running fetchers, when its pool is resized, so Tarn
only answers where each belongs. Finished pushes rest on a fetcher that asks once a second, which also takes them out of the streams' ten requests a second.

Kafka drops an answer that arrives during such a move, and within a fetch session a leader says only once that a record is saved. A follower's
readers would then wait for ever for a push's last block. This was found by reading, and each move now starts new sessions.

`LiveDelay` halves the connections of pushes and refills while a quarter of the streams' fetches are late, and doubles them after a hold that
grows with each relapse. It needs no knowledge of the link, and reacts to a busy disk or CPU as well. Permits for requests in flight would have
kept the connections warm. But sixteen long polls behind one permit take 4 s a turn, and a follower falls out of sync after 5.

**A home region** puts its copies first in each partition's list, so Kafka elects another while it is away, and the supervisor hands the lead back.
Without a push, saves from east went from 174 / 349 ms to 139 to 171 / 256 to 294 ms on the quiet machine. The median moved little, against the model's
320 ms to 174, probably because the model's batches of ten writes each waited for the farthest leader, and this benchmark sends single writes.

## Wrong guesses

- That `Pacer` would protect a narrow link. It measures against the lowest delay that it has seen, and there even the first append queues. Followers
  fell out of sync. Its target is now at most 2 s.
- That a lane could narrow by its mean answer. One hot partition then widened it again every 10 s, and each new connection starts slowly.
- Where the host withheld much of the machine's CPU time, a push fell to 5 to 10 MB/s and stayed there, and the old code to about 12. See
  [H240](bugs/H240-push-starves-on-a-slower-log.md).

## Dense nodes

At 32 MiB/s, refilling 11 TB took four days, and a scrub eight. Both now follow the disk's size (`DiskScale`), as do the streams' segments, of
which 86,000 would pass Linux's usual limit on mappings. Small disks keep their old rates. These are settings: no node of that size was filled.

A start read each copy's last segment twice, up to 1 GiB even for a finished push. `FinishedPushes` rolls an empty segment after the last block.
Damage inside a finished push is then found by the scrub or by a reader, as in any older segment.

`tarn bench bulk --only refill` ran on a file system in memory that reports 11 TB. After a kill, a node with 3 GB of a finished push was ready in 8.3 s, and had read
0.53 GB. With 1 GB it read 0.43 to 0.64, so the amount doesn't follow the push. It then scrubbed 68 to 70 MB/s, which is 11 TB in 45 hours.

Its refill over 80 ms first seemed slow, at 109 MB/s, but six of its seconds go to starting and to opening connections. On five shared cores it then held 191 to 199 MB/s.
Saves beside it also seemed to take 1.4 to 2.3 s at p99. The guess was that a copy falls in sync while it still shares a connection with the refill, so it now returns to its own lane one fetch
sooner. That changed nothing measurable: the slow saves were the load's first, which began just as the node returned. With the load running from before, p99 was 0.9 s on full cores.

`LargeHomeRegionIT` kills a home region under 2,000 writes a second from abroad. No write failed, and the slowest took 3.6 s.

## Not built

These come from the earlier study. The stream is 454 of the log's 560 TB at full size, and 87% of a day's bytes.

- **Tiered storage** could move 85% of the log to an object store, but saves no traffic. Kafka ships no plug-in, and Aiven's 1.0.0 doesn't load in
  Kafka 4.4. The disk guard rightly takes a missing local segment for damage, so about 3,100 lines would change. Saved would come to depend on the
  object store and on an unguarded metadata topic.
- **Zero-copy forwarding** by servers would save 0.4 of a leader's 4.5 CPU-seconds a GB, and TLS would undo that. Kafka already uses `sendfile`.
- **Compacting the stream** has the largest gain, from 454 TB to 24 to 30, since each key is written 15 times in 56 hours. But Kafka's cleaner leaves
  gaps, which followers and readers refuse. Repairs need identical copies, and additions need every record. An archive topic of compacted chunks
  would leave 90 to 130 TB, in about 2,500 lines, but cuts by time, write ids and the checks for losses all read the raw stream. It pays only if updates
  really are whole values of 15 KB. At 1 KB the stream takes 30 TB as it is.

## Saves beside a push

Their p99 was 0.44 to 1.05 s, against a target of 0.6. A trace of slow fetches, slow saves and each change of a lane's width showed these causes.

- **Cold connections.** One large answer, after any hiccup, spread the streams over new connections. Their first answers took 0.5 to 0.8 s, and `LiveDelay` then halved the push. Streams now widen only after 1.5 s of answers of 2 MiB.
- **Each change of any lane stopped every partition.** This was known by reading. Now only those that change their fetcher stop.
- **A leader's wait of 100 ms for records counted as delay,** which left `LiveDelay` 50 ms of slack on an idle fetcher. It is now taken off.
- **On one disk, syncs.** With all eight copies on it, a sync took 150 to 300 ms late in a push. Saves then took 1 s, and `LiveDelay` took a follower from 16 connections to 4, as it should. That run pushed 134 MB/s into 12 partitions
  and 184 into 48. The earlier 52 MB/s, with saves of 1.2 s, was probably the same.

`tarn bench bulk --only push`, in turn on a quiet 32-core virtual machine with files in memory. The three changes were not measured apart.

| Code | Push, MB/s | Save p50 / p99 beside it, ms | p50 alone | Seconds that the cores waited for their host |
|---|--:|--:|--:|--:|
| Before | Cut off at 125 s | | 194 | 492, so void |
| | 254 | 181 / 545 | 138 | 16 |
| | 202 | 187 / 551 | 164 | 64 |
| With the three changes | 139 | 339 / 1,073 | 256 | 485, so void |
| | 254 | 328 / 546 | 277 | 51 |
| | 255 | 317 / 542 | 277 | 10 |
| Also 8 threads for the network and 8 for requests, in place of 2 and 4 | 262 | 305 / 457 | 277 | Not known |

The earlier push that didn't finish was probably starved by its host, as the first here was. More threads were run once, and not adopted.

**The changes doubled the median.** The first guess was the writer's connections, and the second that BBR paces one connection's bursts. `trials/bursts.py` refuted that: a round took 89 to 97 ms on one connection, and 84 to 86 on more.
The cause was older, and a fetcher for each partition had hidden it. Kafka announces a request's partitions in turn. The first set off the fetch's answer, while `WaitingFetches` still remembered others as quiet, so those needed a second round trip.
It now forgets them before the append. On four starved cores the median fell from 399 to 228 ms, in one run each.

With that cure, again in turn on the quiet machine:

| Code | Push, MB/s | Save p50 / p99 beside it, ms | Alone | Seconds that the cores waited for their host |
|---|--:|--:|--:|--:|
| Before all four changes | Cut off at 85 s | | 146 / 254 | 93 |
| | 243 | 185 / 356 | 142 / 249 | 30 |
| | 251 | 202 / 460 | 158 / 272 | 37 |
| After | 164 | 201 / 1,315 | 141 / 195 | 98 |
| | 248 | 173 / 425 | 144 / 193 | 15 |
| | 256 | 175 / 340 | 144 / 196 | 12 |

Without a push, p99 fell by about a quarter. Beside one no gain in p99 is shown, and the lower median may be the host's doing.
