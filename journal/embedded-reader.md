# The embedded reader

## The problem

A 100-key get asks 52 of 200 servers, and no such run had held 5 ms. A tier of hot keys saves little at 2 billion keys. A copy in
the application's process sends no message at all.

## What it is made of

| Choice | Set aside |
|---|---|
| The server's `Replicas`, with a `Holder` that says which partitions it has and that it has no log | A placement for each reader: activations and trims would wait for it, and the control state would grow with a fleet |
| The server's `ReadService`, called with an encoded request | Calling `LookupBatch` directly: versions, lag, deltas, views and damage would be decided twice. The codecs take about 6% of a read |
| The client as a `ReadSource` for whatever it can't answer, whole | A local server in the client's routing: that path cost 1.44 µs a key, against a target of 0.33 |
| A listener that reads the reader's own stream store from its own position | A queue, which must block the feed, drop changes or grow |

Replicas show writes late, so a listener that was told of a key could have read its earlier value. Local reads therefore ask for at least
the position that was announced.

A reader that lacks the new version stays on the old one, with an honest lag. Turning to the servers would bring them a whole fleet's
reads just when it is copying from them.

## Speed

One thread in a closed loop, 100 × 1 KB at Zipf 0.99 over 250,000 keys, no stream, G1, on a shared machine with a load average of 75 or more:

| | CPU ns a key |
|---|--:|
| The reply in a direct buffer, and then an array for each value | 500–580 |
| The reply written into a pooled array, and then an array for each value | 400–450 |
| The same, read through views | 280–330 |

The runs were minutes apart, and the client and the look-ups changed between the first two. In the last, 30% is the one copy and 10% the checksum.

## A crowd

The first budgets treated readers' feeds and copies alike, and both halved when reads suffered. With 1,000 readers of 4 MB starting at once
on three servers, all were ready in 25 s and no other read failed, but readers that were ready already lagged by over 10 s. They would
then have sent their reads to the servers. Other reads' p99 went from 1.7 ms to 4–6 ms, and to 212 ms in the window of a push; the
machine was shared, so that is not explained. Now copies yield first, polls are paced to about 2,000 replies a second, and a reader that is
rationed keeps its reads.

## A wrong guess

The first benchmark counted wrong answers. It began when the servers had the first push, while its reader was probably still on the empty
version 0, as it may be. It now waits for the reader, and has counted none since.
