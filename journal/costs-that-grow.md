# Costs that grow with a cluster

**Problem.** The sizing guide extrapolates to a cluster that has never run, so it needs to know which costs follow the number of nodes.

These costs follow the number of servers, partitions or clients, and not the bytes. Each was measured once on a shared machine, with
`journal/trials/feed/large.py` and `census.py` unless a link says otherwise. Those nodes had only Java's quick compiler. The last column is
extrapolated to 3 × 1,500 servers, 30 log nodes a region and 7,500 partitions.

| Cost | Grows with | Measured | At 3 × 1,500 |
|---|---|---|---|
| An idle server's CPU | Its peers, and slowly its replicas | 0.7% of a core with 3 replicas, 1% with 75, and 3% with 625 | Under 1%, with 15 replicas |
| An idle log node's CPU | Its copies, and the servers that read them | 0.24 cores for 38 servers; 0.32 for 1,500 stream partitions and two pushes | About 0.3 cores, for 250 of each |
| A log node's descriptors | The same | About 1.1 for each copy of a partition. With 600 servers it had up to 3,600 in all | 830 for files and up to 750 for readers. While the log is late, readers also ask leaders in other regions, which can add two for each of the 4,500 servers |
| Beginning a push | Servers times partitions, since Kafka describes the whole topic to each reader | With 7,500 partitions on 3 × 36 servers, creating the dataset took 10 s, and a push of 100,000 rows 17 to 20 s | Each log node makes 250 logs, and describes the topic to about 50 servers |
| The active controller's CPU | The region's servers and replicas | [0.26 cores](../docs/performance.md#the-control-plane) for 1,500 stand-in servers | The same |
| A lone write | Nothing; writes that come together share it | [12 to 25 ms](crowded-drill.md) of CPU in all, on three log nodes and nine servers | The same |
| The control state | Servers and partitions | [3 MB](../docs/performance.md#the-control-plane) at full size | Each server and client holds all of it. A server saves it at most every 20 s |
| A client's connections | The servers of the datasets that it reads | [2.8 s](../docs/performance.md#the-java-client) to connect to 1,500 stand-in servers | 1,500 sockets, and up to 4,500 while it reads abroad |
| A server's connections | The clients | One for each, with 100 clients a region | One for each client of its region, and of a region that is away |
| Heartbeats, for a dataset with a time to live or on an existing Kafka | Partitions | Not measured at this size | 22,500 appends a second, or 750 on each log node |
