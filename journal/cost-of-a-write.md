# A write's cost follows the write, and not the partitions

## The problem

[At full size](where-the-time-goes.md) a writer's producer took a third of a core for 65 writes a second, and a log node's CPU went to requests and not to bytes. Three walks were behind it.

| Walk | When |
|---|---|
| Kafka's producer visits every partition that it has ever written, twice, and all of a broker's once more | At each wake-up, and for each request |
| A broker lists, checks and answers for every partition of a fetch's session, though the wire names only changes | For each fetch |
| A follower describes all its partitions, compares them with the last request, and asks whether each is synced | For each fetch: ten a second to each leader, even when idle |

The floor of a lone write is its wake-ups, about 45 on the log and 45 on the servers of three regions. Each cost 100 to 250 µs here, whatever it did.

## What was built

| Change | How | Kafka's internals |
|---|---|---|
| `BusyQueues` | A queue lists itself while it has a batch. A request is drained from a view of just those partitions, unless it may be full, when Kafka's own turn-taking is kept | Five private fields |
| `WaitingFetches.Session`, `FetchSessions` | A session keeps a seat at each partition between fetches, and reads only the seats that have moved. Kafka is shown the request's changes, and one partition of each topic so that it still checks rights | Three private fields, and a subclass of its session |
| `FollowerSession`, `FollowedPartitions` | The follower notes what Kafka changes, and describes and syncs only that | One private field |
| A long wait | A follower with nothing unsaved waits 0.9 s and not 0.1. Its leader cuts that short for 5 s after a change of its partitions or a trim | |
| One timer thread | Kafka's wheel woke two threads up to four times for each wait that ran out | |
| `Replicas.assign` | A server looks only at placements whose objects have changed, and a moved horizon no longer reviews its bases. Not measured apart; the walk was 4.5% of a server at full size | |

A missed wake-up would be a stall, so a session is still read whole every 0.9 s for a follower and every 5 s for a reader. The tests stop that clock, so they would show one.

## Results

These are the confirmed runs, on a quiet machine, with old (048debf39) and new (d738091c5) in turn. The new build also has that day's cheaper request metrics.

| `trials/feed/LogWrites.java` | Old | New |
|---|---|---|
| A writer's ms for one of 65 writes a second, with 75 partitions | 1.34, 0.90, 0.71 | 0.47 |
| With 7,500 | 6.21, 6.05, 7.71 | 0.49. Two runs were rightly [refused](bugs/2120-large-topic-outruns-its-limit.md) so many |
| Three log nodes with 2,000 partitions and their readers: ms of an idle second | 743, 636, 586 | 302, 376, 365 |
| Under 1,111 writes of 8 KB a second | 3,793; 1,597, which didn't keep up; 2,677 | 2,343, 2,641, 2,501 |
| The median save then, in ms | 195, 3,865, 118 | 100, 20, 19 |

These ran on two to five cores of a shared machine.

| | Old | New |
|---|---|---|
| A writer's ms for a write, with 75 partitions | 0.99, 0.99 | 1.24, 1.16, 1.11 |
| With 5,700, which is measured second and so is better compiled | 9.64, 7.27 | 0.77, 0.73, 0.63 |
| Three log nodes, 2,000 partitions, 330 writes a second: ms a second | 1,469, 1,416, 1,448 | 1,439, 1,429, 1,394 |
| The median save then, in ms | 78, 66, 92 | 40, 50, 39 |
| `idle.py 30 360` without TLS, before the long wait and the timer: ms of an idle second | 1,327 | 1,312 |
| `idle.py 20 360` with nine log nodes: the log's ms of an idle second, and its wake-ups | 1,784; 7,532 | 1,109; 6,350 |
| Of that, the followers' threads, and the fetches' timer | 149 and 218 | 33 and 62 |
| The servers | 522; 2,010 | 393; 1,837 |
| A write at 30 a second, beyond idling: the log's ms | 5.8 | 10.4 |

The last row is worse partly because idle fetches used to carry such writes for nothing. The log's whole cost at that rate fell from 1,958 to 1,420 ms a second.
The loss with 75 partitions is why a producer with at most 128 now keeps Kafka's own drain. That was not timed again.

## The trade between CPU and saves

A follower used to pause 40 µs for each of its partitions between fetches, which was 27 ms with 2,000. That hid the walks by making fewer rounds. With the walks gone, a stream's idle partitions lengthen
the pause only up to 10 ms. So under load **the gain came as quicker saves, and hardly as CPU**: there are more rounds, and each is cheaper. Pushes keep the whole pause, since it lets records share a sync. Other limits than 10 ms were not tried.

## Wrong guesses, and options that were not built

- **That the walks were most of an idle node with a few hundred partitions.** Removing them changed nothing there. The number of fetches mattered, and that grows with the square of the log nodes.
- Removing a producer's empty queues races with an append that already holds one, and costs a copy of the map each time.
- A follower could end a long wait by closing its connection when a partition joins. That costs a handshake and a whole fetch, which is more than the wait that it saves. So it waits long only while no lane can hand it a partition.
- A leader could answer as soon as a record is saved. That is one more round for each write.

## What stands in the way of 5 cores for 3 × 200

That size was not run here. In the run with nine log nodes, an idle log node took 123 ms a second and a server 6.5, with the quick compiler. At those rates 15 nodes and 600 servers take 5.7 cores before the controllers, TLS and a crowded machine's cold caches,
so **the target is probably missed**. What remains is wake-ups that set how soon a fault is seen, or how large the lag is:

- A log node ticks and probes five times a second, and asks the time four times. Those threads, with the ones that send and answer its calls and proofs, are two fifths of its idle CPU.
- A server reports and polls the control state twice a second each, and asks for proofs and records once. [Resting links](resting-links.md) removed its polls of leaders.

Still by the partition: a follower's credit for each every 0.9 s, proofs and reports, Kafka's scan for truncations before each fetch, a server's own end of its fetches, and its saving of the whole state, which is paced.
The controller plans and assesses all partitions at each change. That was not touched.

## What it costs

- A partition in a session takes about twice the heap, so the same share of it holds half as many.
- A follower that hears of a new partition more than 5 s after its leader, or whose leader is still of 0.6.0, may begin to copy it up to 0.9 s later, and not 0.1.
