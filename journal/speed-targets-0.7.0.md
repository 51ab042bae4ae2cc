# The targets on speed of release 0.7.0

One of the nine is met. [The figures](figures-0.7.0.md) and [the tables at size](where-the-time-goes.md#questions-for-3--300-before-the-work-on-the-logs-speed) have every run.

Our starting guess was that the log's TLS runs out first. With the optimising compiler on the servers, the drill at 3 × 300 passed before any of this work, and the cipher was under 3% of a log node.

| Target | Measured | What stands in the way | Entry |
|---|---|---|---|
| A gigabyte with TLS takes half the CPU, or twice a relay's | A push takes a log node about 40% less, and a stream 15% less. On shared cores both were at about three times the relay | TLS and sockets are now 5% of a streaming log node. Syncs take 28%, and Kafka's code for each request and the compilers the rest | [Cheap TLS](cheap-tls.md) |
| An idle 3 × 200 with 2,400 partitions takes 5 cores | 11.7, in one run | The log takes 5.9 and the servers 5.2. In a smaller cluster that was mostly ticks, probes, reports and polls for the control state, whose periods set how soon a fault is found and how much lag is reported | [Resting links](resting-links.md) |
| A write with 7,500 partitions costs twice that with 75 | **Met:** 0.7 to 0.8 ms with 5,700, against 0.9 to 1.2. The machine's limit on open files allowed 7,500 in only one run, which had 0.49 against 0.47 | | [A write's cost](cost-of-a-write.md) |
| A connection takes 1 ms for Tarn, and 3 for Kafka | When warm, 3.3 to 4.1 and 3.9 to 6.8. Tarn's got dearer, since it no longer resumes | Without the compilers both are full handshakes of about 2 ms. Even the old build's resumed ones took 1.4 to 1.8 | [Cheap TLS](cheap-tls.md) |
| A push is at twice its limit | 2.8 to 3.3, at a third of the size, where the old code had 4.4 to 4.8 | The limit counts bytes, and the busiest log node's cores were nearly full | [Where the time goes](where-the-time-goes.md#what-stands-in-the-way-at-3--300) |
| A wide read's p99 is at 1.25 times the floor in the median window, and twice in the worst | 0.41 and 8.6, in one run | After a loss, clients' reading threads wait for a core as long as they run, in part for calls to dead servers | The same |
| `main-job` holds 1.6 times Valkey's rate | 1.27 to 1.43 | That needs about 1,060 ns a key for the whole server, and its read thread alone takes 1,010 | [Shared writes](shared-writes.md) |
| `score-100x15KB` holds 531,000 keys a second | 472,000 to 633,000 | Release 0.6.0 itself held 450,000 to 718,000 on a shared machine, so 397,000 was probably the machine's doing. That is not proved. Its stream's dictionary did cost about a tenth | [Scoring](scoring.md) |
| `fan-out-1x15KB-polling` holds 1.5 times Valkey's rate | 1.02 by CPU, in one run that found neither limit | The target allows 22.4 µs a key. The kernel, the library's TLS and the value take 21.7 | [Shared writes](shared-writes.md) |
