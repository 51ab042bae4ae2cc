# The client in a region of 1,500 servers

## The problem

A tester, a model, ran 0.3.0's client against 3 × 1,500 stand-in servers with 7,500 partitions. Any server's change stalled every read for 26 to 39 ms, a new client connected to all servers at once and
took 950 ms for its first read, and each session took 60 KB. A key that is in most batch-gets overloaded its three servers, and large reads raised small ones' p99 tenfold.

## Choices

| Matter | Chosen | Not built, and why |
|---|---|---|
| Routes | A server's flags live in its `Peer`, and a route finds a partition's replicas when first asked. So no read waits for a rebuild | Building aside: reads would name an old version or schema after `admin().state()` showed the new one |
| Connections | Only to the servers of datasets in use, 16 every 20 ms. A first answer doesn't count as late | Connecting only on demand: every read of the first seconds would wait for a handshake |
| Sessions | A small hash table of positions | A sorted array: each new partition would move the rest |
| A key in most batch-gets | The client finds it, and reuses its answer for 1 s, under the cache's rules | Sharing the call that is under way: each of thousands of clients has none under way. More replicas: they take minutes |
| Large reads | One more thread and connection, made at the first read that is eight times the usual size | Cutting them into parts: the thread would still copy all values in one go. A fixed size: a client with only large reads would have one thread |

## Measured

`tarn bench clients fleet cost uneven` on a quiet 32-core virtual machine, one run each. The 1,500 connections have TLS and lead to one stand-in process.

| | Before | Now |
|---|---|---|
| `prepare`, then the first read of 100 keys | | 2.8 s, 44 ms |
| Reads of 5 keys that took over 5 ms, calm and in 16 changes of a server | | 5 of 9,620 and 20 of 8,070. Their p99 was 0.8 and 4.0 ms |
| CPU a key, with 100 keys on 1,500 servers | | 31 µs |
| CPU a key, with 100 keys of 1 KB on 3 servers, 16 reads at once, no cache | 741 ns | 595 ns |
| A blocking get, median | 156 µs | 146 µs |
| Small reads' p99, alone and beside reads of 5,000 keys | 2.67 and 3.57 ms | 2.10 and 3.49 ms |

Each change there brings a whole new state, which is more than a real one does. On shared cores its p99 was 0.5 and 0.6 ms in two runs, so the 4.0 ms is not explained.
The last row had warmed up for only 3 s, and didn't show the tenfold rise even before, so it proves nothing about the extra thread.

No Java method has over 7% of the samples at 1,500 servers, and Java's samples are a small part of the time. The 31 µs are 91 messages' system calls and TLS, which only a smaller fan-out can cut.
