# The gateway's rates beside Valkey's

**Problem.** Neither port had a figure. `tarn bench gateway --rates` now reads by Zipf's law on 32 connections, and compares every value. Valkey holds
the very bytes that the gateway answers with, so for records it holds finished JSON.

The first run, on three shared cores with 10,000 keys, gave this CPU for a request, in microseconds:

| Request | Valkey | Redis port | HTTP | Tarn's server, besides |
|---|--:|--:|--:|--:|
| 1 × 1 KB of bytes | 12.5 | 27 | 27 | 6–7 |
| 100 × 1 KB of bytes | 85 | 120 | 140 | 22–24 |
| 10 × 15 KB of bytes | 61 | 73 | 136 | 15–21 |
| 1 record with 128 floats | 11.6 | 29 | 35 | 6–7 |
| 100 such records | 112 | 797 | 693 | 31–35 |

**Roofline.** A gateway receives and sends each request twice, so about twice Valkey's CPU is its floor for one key. Two fifths of its profile were in sending. Bytes are
near that floor. The worst gap was records, at seven times: 12,800 floats take 44 ns each to print.

| Option | Result |
|---|---|
| Our own printer of floats | It halved that time before, and was dropped (`gateway-pipelines.md`) |
| Keep JSON by key and version | It needs invalidating, and could be stale |
| **Keep JSON by the value's stored bytes and its reader** | Chosen. It can't be stale, and every read still asks a server |

A text is kept from its second read on, so that a scan adds only a hash for each value. The texts take a 32nd of the heap, at most 128 MiB. Only values with lists qualify, since
others cost about as much to look up as to render.

With the texts kept, and 150,000 keys so that they don't all fit, 100 records cost 506 µs on the Redis port and 382 over HTTP, beside Valkey's 172. That is one run on the same cores. A separate run with the same keys and no texts kept gave 961, 854 and 135. A last rerun with the texts kept ended with "The gateway closed the connection". Its 110-second limit probably stopped the cluster, as in two earlier runs, but that was not confirmed.

**Python.** `get_arrays` took 1.34 ms for 500 embeddings, and redis-py on Valkey 1.06, in one run there. So Valkey's time is still missed, by the second hop. For three datasets it was 3.27 against 3.13.

With even traffic over many keys it gains nothing; that case was not timed. Arrow avoids the printing altogether.
