# H230: heartbeats deepen an overload of the log

Open. It has no test, since it has shown only with thousands of partitions on full cores.

## Problem

A leader that gets no proof of a partition's end for 5 s appends a heartbeat to it each second. That holds for a dataset without a stream too, once the
control state is 1.5 s old. If the proofs stopped because the log nodes are short of CPU, they now get an append for each partition from each region.

## How it was known

Creating 7,500 partitions on a local cluster of 3 × 200 servers didn't finish in 60 s, and the servers logged over 5,000 failed heartbeats. With 7,500 partitions on three
servers and four cores, all cores stayed full while nothing was written, and Kafka's producer took a quarter of a server's CPU. It was not shown that either
cluster would have recovered without the heartbeats.

## Options

Neither has been built.

| Option | Cost |
|---|---|
| A fixed limit on such heartbeats for each server | If only the proofs fail, a server that leads many partitions would break Fresh |
| A window for each server, which grows while heartbeats are saved quickly and shrinks when they aren't | More state. It keeps both the alarm and Fresh, and is the one to try |
