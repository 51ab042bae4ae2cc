# Cheap TLS for the log

The log now runs on BoringSSL, through a transport of our own. **A new connection to the log costs a fifth when cold, and a push without the optimising compiler a ninth.**
A warm push gains about a fifth, a stream of small writes 2%, and Tarn's own handshake nothing. The targets for a gigabyte and for Tarn's handshake are missed.

## The problem

A log node of four cores hadn't carried 1,111 writes of 8 KB a second, and crowds of handshakes had kept a log overloaded. Profiles of [the crowded drill](crowded-drill.md) pointed at Kafka's TLS.
The targets were half the CPU for a gigabyte, or twice a plain relay's, and 1 ms and 3 ms for a new connection of Tarn's and of Kafka's.

All figures are from four cores of a virtual machine whose other 28 were overloaded, so the same build differs by up to a third between runs. Old and new took turns. [`trials/tls`](trials/tls) has the rigs.
`bytes.py` runs three log nodes and three servers with the shipped flags, and checks a sample of the keys after each step. `relay.c` is the floor, with OpenSSL 3.0: it receives, appends, syncs each piece and sends it on.

## Why BoringSSL had failed twice

Both tries put its engine under Kafka's `SslTransportLayer`. That class sends no file until its state is `READY`, and gets there only when `read` itself opens a record.
A follower's first request can arrive with the end of its handshake, and BoringSSL's engine may open it within the handshake. The state then stays `POST_HANDSHAKE`, `transferFrom` returns 0 for ever, and the network thread spins in `FileRecords.writeTo`.
That is what the pilot saw. `KafkaTlsTest.aFirstRequestIsAnsweredFromFiles` showed that state when we gave it Kafka's transport at the node. The earlier guess, a full socket, was wrong. The tries also built a context for each connection.

## What was built

- **`TlsTransport`** serves writers, fetchers, followers and both ports. It gathers a message's pieces, writes four records at a time and reads up to 16, in buffers that a selector's connections share.
  Admins and the quorum's callers keep Kafka's transport with the new engines, since callers send no files.
- **`Engines`** has the contexts of both protocols. It turns off tickets and the compression of certificates, and keeps the key out of PKCS12, whose key stretching took about 8 ms for each context when warm.
- **`KnownChains`** remembers accepted chains. The JDK's validation had 12% of a Kafka caller's samples, for a certificate that it had seen before.
- **`SparseSample`** gives Kafka's histograms one request in 64. They had 1.5 to 2.3% of a log node's samples.
- BoringSSL never replaces a key, where the JDK did. So a caller ends its connection between two messages after 256 GiB, and a node after 320.

The parts were timed only together. The shares above are from profiles.

## A gigabyte

Cells are CPU-seconds for a gigabyte, with all threads, for three runs. Figures without the compilers are in brackets, as medians. The first new run had a profiler attached.

| | | Before | After | The relay |
|---|---|--:|--:|--:|
| The first push, of 300 MB | Log node | 42.5, 48.6, 37.1 (23.6) | 32.3, 28.2, 28.5 (16.6) | |
| | Server | 16.4, 18.6, 16.6 (10.6) | 11.0, 10.5, 9.2 (6.8) | |
| The second, of 1 GB | Log node | 10.3, 13.5, 11.9 (8.5) | 10.3, 13.5, 11.0 (7.2) | |
| | Server | 6.5, 6.9, 7.3 (5.3) | 5.8, 6.9, 5.9 (4.7) | |
| The third, of 1 GB | Log node | 11.2, 8.4, 9.3 (7.0) | 9.3, 7.6, 7.4 (5.7) | 2.2, 2.4 |
| | Server | 5.7, 5.2, 6.1 (4.8) | 4.5, 3.8, 4.5 (3.5) | 1.0, 1.0 |
| 1,111 writes of 8 KB a second over 240 partitions, after 20 s of them | Log node | 75, 82, 80 (57.7) | 83, 78, 73 (56.7) | 26.8 |
| | Server | 29, 28, 26 (13.2) | 27, 29, 29 (13.4) | 5.9 |
| The first push with `TARN_CROWDED`, one run | Log node | 115.5 | 12.3 | |
| | Server | 42.2 | 7.6 | |

That crowded push was served after 43.1 s before, and after 6.6 s now. In all six runs the three log nodes, their servers and the writers shared four cores, and no write of the stream failed.
So the collapse at 1,111 writes was not shown with the shipped flags. The quick compiler alone, with the JDK's cipher, is its likeliest cause.

**What stands in the way is not TLS.** We expected it to be half of a log node, and with both compilers it was a third of a push and an eighth of a stream, sockets included.

| Share of a log node's samples now, without the compilers | A push, at its leader | The stream |
|---|--:|--:|
| The kernel's sockets, and reading files for them | 25% | About 4% |
| BoringSSL and its copies | 9% | About 1% |
| Syncs, and waking their threads | 3% | 28% |
| Request handlers | 22% | 25% |
| Followers' threads | 4% | 14% |
| Timers, the supervisor and Tarn's own port | 13% | 13% |

- The stream's relay itself takes 27, since each write lands in another file and has a sync of its own. Fewer syncs need one journal for many partitions.
- The rest is flat: no Java function has 3% of a push. It is paid for each request and each partition, in code that is still being compiled after a minute. The compilers take a fifth to a third.
- A server's reading of the log fell from 1.3–1.6 to 0.9–1.0 in the third push. Writing its files takes 1.3 to 2.6, much of it in the kernel's zeroing of [fresh pages](push-cost.md).
- With the cipher out of Java, a cold log node is cheaper without the optimising compiler, 12 against 28 to 32. That was one run with fewer partitions, and says nothing of a warm node.

Writes of 256 KB in place of 64 gained nothing in one run (9.7 for the third push), and a stalled reader would hold four times as much.

## A connection

Cells are milliseconds of CPU at both ends, for a connection and its first request, in rounds of 300. Figures without the compilers are in brackets.
Kafka's go to a real log node, whose idling is included. Tarn's go to 300 servers in the caller's process, each with its own certificate, which sees each user once.

| | Before | After |
|---|--:|--:|
| Kafka's, cold | 34.2, 29.4, 42.9 (11.3, 9.1, 14.8) | 6.6, 6.8, 8.1 (3.6, 3.7, 4.0) |
| Kafka's, the ninth round | 8.0, 7.6, 6.7 (4.1, 4.6, 4.2) | 3.4, 2.5, 3.3 (1.8, 1.4, 1.9) |
| Kafka's, the tenth | 5.1, 8.7, 7.3 (3.4, 4.9, 4.2) | 6.1, 4.4, 4.9 (1.7, 1.5, 1.9) |
| Tarn's, cold | 9.0, 10.2, 8.7 (4.3, 4.7, 4.0) | 11.8, 12.5, 9.3 (5.7, 6.0, 4.1) |
| Tarn's, the ninth round | 1.7, 2.4, 2.2 (1.0, 1.2, 1.3) | 2.4, 2.3, 2.4 (1.2, 1.6, 1.1) |
| Tarn's, the same user again | 1.3, 1.8, 1.0 (0.9, 1.2, 0.7) | 2.3, 2.5, 1.6 (1.2, 1.4, 1.0) |

Kafka's is under 3 ms once it is warm, if the compilers are left out, and not when cold. **Tarn's gained nothing, and measured worse when cold.** It already used BoringSSL, and here no chain is seen twice.
Our guess for the cold rounds is that the old build's key stretching, just before the clock starts, let the compilers catch up. That was not checked.

We had believed that no session was resumed. Tarn's own connections did resume, and relied on a check at the first request. Now none does, which costs about 0.3 ms when the same process calls again.

In a profile of all ten rounds of Tarn's, the key exchange has a sixth, first checks of chains an eighth, and sockets, wake-ups and Netty's channels much of the rest. When cold, the interpreter runs all of that.

| Not built | Why |
|---|---|
| X25519 alone, without ML-KEM | It would save about a tenth, and give up the protection of recorded traffic against quantum computers |
| Authorities with RSA keys, whose signatures are quick to check | The JDK's check of P-256 has 4% of the ten rounds, nearly all of it in the first. Only new authorities would gain, and making certificates would be slow |
| A native provider for that check | A second native library in every client, for the same 4% |

## Confirmed on a quiet machine

The commits `048debf39` and `d738091c5` took turns, three times each. The new one has that day's other changes to the log too. Four benchmarks ran at once, on cores of their own and one disk.

| With all threads | Before | After |
|---|--:|--:|
| A cold push, CPU-seconds a gigabyte: log node | 40.3, 31.9, 34.9 | 23.8, 22.4, 25.9 |
| Server | 23.8, 17.6, 17.0 | 10.9, 9.2, 10.5 |
| A warm push: log node | 16.8, 14.1, 10.7 | 9.8, 7.2, 8.5 |
| Server | 8.3, 6.2, 5.5 | 4.9, 4.3, 4.4 |
| A warm stream: log node | 139, 147, 132 | 123, 108, 119 |
| Server | 18, 25, 21 | 22, 20, 21 |
| Kafka's connection, ms: cold | 59.9, 43.2, 41.2 | 7.9, 9.5, 6.7 |
| The tenth round | 8.5, 16.6, 14.5 | 3.9, 5.1, 6.8 |
| Tarn's connection: cold | 23.1, 16.6, 14.4 | 17.7, 14.1, 13.8 |
| The same user again | 2.8, 2.3, 2.5 | 3.3, 4.1, 3.6 |

The last row is a loss here too, of 0.1 to 0.6 ms without the compilers. The old build resumed those sessions.

## Costs

A selector with TLS has 421 KB of direct buffers. An idle connection no longer has Kafka's 50 KB on the heap, and one whose reader stalls holds up to 100 KB. A connection breaks once for each 256 GiB.
The Spark connector has no BoringSSL, and runs the new transport on the JDK's engine. The unit tests of TLS also passed with `-Dio.netty.handler.ssl.noOpenSsl=true`.
