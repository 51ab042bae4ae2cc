# Reused receive buffers in the Java client: not shown to pay yet

[Lean links](lean-links.md) have since replaced all of this, and gained a third.

## The problem

A read of 100 keys of 15 KB from 501 servers is 76 messages, and each is received into a new buffer. In a prototype on an Intel machine, one buffer for each thread took the client from 18.2 to 14.7 µs a key.
That was a closed loop. `tarn bench clients wide` reads every 10 ms, so the processor's caches may go cold between reads.

## What was built

[A patch](trials/client-buffers.patch) has three variants. None needs a JVM flag.

- **Reuse.** All calling connections of an event loop receive into one buffer of 64 KiB. It belongs to the loop, since callers borrow loops and each would keep a buffer of its thread. A decoder that is left with half a frame keeps it, so the prototype's 256 KiB would be too much for 1,500 connections. Connections that receive more get Netty's own larger buffers.
- **Opened.** The same for the buffer into which TLS decrypts.
- **Pooled.** Netty's pooled allocator, as an option of the channel.

Direct writes were not built. They gained 0.1 µs in the prototype, and only without `SslHandler`.

## Figures

`tarn bench clients wide --servers 501 --seconds 15 --seed 1`, on a quiet virtual machine of 32 AMD EPYC cores. Cells are µs a key in three runs, each in a JVM of its own. C took 20.5 to 27.6 in the same runs.

| Variant | Calm, 5 s | With stalls, 15 s |
|---|---|---|
| Unchanged | 32.6, 28.3, 33.0 | 37.0, 34.1, 35.5 |
| Pooled | 35.0, 31.0, 35.9 | 40.7, 36.9, 36.1 |
| Reuse | 23.4, 37.4, 36.7 | 29.8, 38.9, 30.0 |
| Reuse and opened | 30.5, 28.9, 31.3 | 35.4, 32.4, 35.8 |

## Decision

Nothing was kept. Reuse has the best run and the worst calm one, and the ranges all overlap. The pooled allocator gained nothing by itself.

We wrongly expected that separate runs could show a gain of a fifth. Like runs differ by more, even within one JVM, and the cause is unknown.
The patch therefore also has the variants take turns of a second on the same connections, and prints the ratio of each turn to the unchanged client's. Its three runs were ended by our own limit of 125 s before they printed anything. Run it with `TARN_JAVA_OPTS=-Dturns=10` and no such limit.

The patch has no test of frames that are split between reads, which reuse needs before it is kept.
