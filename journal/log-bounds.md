# What a caller can make a log node hold

Three bugs ([H1912](bugs/H1912-short-sequences-fill-the-logs-heaps.md), [H1913](bugs/H1913-idle-connections-end-log-nodes.md), [H1924](bugs/H1924-lost-writers-deafen-the-log.md)) were defaults of Kafka that nobody had chosen.
This list comes from reading Kafka 4.4.0's network threads, its selector, its producers' state and its fetch sessions, and Tarn's own classes on those paths. The shares are in `HeapShares`.

## The list

| What | Kafka's default | Bound now | Test |
|---|---|---|---|
| Connections to the broker | None; Tarn had a third of the descriptors | Also one for each 256 KiB of heap, or 64 KiB without TLS | `GuardedSelectorTest`, `StrangersIT` |
| Connections to the quorum | The same, with an eighth | A quarter as many | The same |
| An unfinished handshake | 10 minutes | 10 s, and a quarter of the places once all are taken | `GuardedSelectorTest` |
| An idle connection | 10 minutes | The same, or until its place is needed | The same |
| Requests of over 16 KiB | None; Tarn had a sixth of the heap and at least 48 MiB, for each port | A sixth for the broker and a thirty-second for the quorum, half as much again for followers, and one request of up to 40 MiB beyond | The same, `CrowdsIT` |
| Smaller requests | In the same pool | One for each connection | The same |
| An unfinished request | 10 minutes | 10 s without 16 KiB more, or 2 s while the room is full | The same |
| A request that waits for room | 10 minutes | 5 s | `CrowdsIT` |
| Parsed requests that wait for a thread | 500 | The same. A write keeps its room until it has been appended | None |
| A reply | 10 minutes | One for each connection, and 30 s without 16 KiB more. Records are sent from their files | `GuardedSelectorTest` |
| Waiting writes and fetches | None | One for each connection | None |
| Producers of streams | A day, in each partition | 60 s. A sixteenth of the heap, and twice that with those that are spared | `ProducersTest`, `CrowdsIT` |
| Producers of pushes | The same | 240 s. An eighth of the heap, and twice that likewise | `ProducersTest` |
| Producers of the control log and the ledgers | The same | A day. Only nodes write them | `ProducersTest` |
| Producers that a start or a follower finds in old records | A day's | Forgotten as each log is opened, and each second | None |
| Fetch sessions | 10,000 in Tarn, of any size, until their slots are needed | A sixteenth of the heap, and 60 s unused. It is enforced each second | `CrowdsIT` |
| A batch that is unpacked | None | 16 MiB for each of up to 16 threads | `StrangersIT` |
| Keys of recent batches (`WriteOrder`) | | Those of each partition's last 6 s of writes | `WriteOrderTest` |
| Meters | | Two for each dataset and user | `WriteRatesTest` |
| Consumer groups, transactions, topics and settings | Various | A user has no right to them | `SecurityIT` |
| Direct memory | | With TLS, 32 KiB for each connection that fetches. The JDK keeps a buffer for each network thread, as large as its largest read | None |
| Threads | | Fixed at the start, but for the followers' lanes | None |
| Descriptors of files, and disk | | `DescriptorGuard` and `DiskReserve`, as before | `FullDiskIT` |
| The guard's port | | As a server's | |

## What is still not bounded by the heap

None of this was tried.

- A request grows when it is parsed. One of 40 MiB that lists a million topics needs several times that. No client of Tarn sends one, and on a secure cluster it takes a certificate.
- An unread reply about thousands of partitions is held for 30 s, on each connection.
- A follower takes whatever producers its leaders have admitted. So a node with a much smaller heap than its peers isn't protected.
- On a cluster without users, any program may make topics, groups and transactions.
- The shares are separate, and not one budget. With every one at its utmost they come to about the whole heap.

## Decisions

**Producers are refused, and never evicted.** An evicted producer's repeat would be appended again, so that an addition counted twice. A minute is safe for a write, since the log refuses it after its deadline. Three things needed care:

- A step of the log's time would have aged all producers at once. So their age goes by the monotonic clock too.
- A writer whose clock is far ahead sets a far deadline. Its partition then forgets nobody until that has passed. A restart of the node loses that note.
- Nodes' heartbeats and marks have no deadline. Their senders already repeat them after an unknown outcome, so a late copy is nothing new. A push's block that is repeated after four minutes would break its partition's count and checksum.

**The bound alone was not enough.** With heaps of 128 MB, H1912's application saved 192 batches and was then refused until the script ended its load. With `SpareAppenders` it saved 2,636 in two minutes, none failed, and the live heap stayed at 45 to 47 MB. Each was one run.

**Kafka's selector is replaced, and not tuned.** A shorter `connections.max.idle.ms` would close idle writers too, and each would pay for a new handshake. The earlier cure lowered Kafka's limit five times a second, and between those the port accepted nobody.
A listener of their own would protect peers best, but needs a port and a staged upgrade. A follower is instead known by the client id of its first request. Turning on Kafka's greeting for all followers' connections cost each a round trip, so a follower greets only before a large first fetch.

**Not built:** a limit on the rate of handshakes, and a node that isn't ready while its room stays full.
