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

## On a quiet 32-core virtual machine

These are three runs of `tarn bench gateway --rates --seconds 1`, with all processes on eight cores, while pushes ran on the other cores. Valkey works on one core, and the gateway on several, so only the CPU compares fairly.

| Request | Valkey | Redis port | HTTP | Tarn's server, besides |
|---|--:|--:|--:|--:|
| 1 × 1 KB, thousands a second | 39–45 | 57–62 | 49–67 | |
| µs of CPU | 22–25 | 66–74 | 65–92 | 19–26 |
| 100 × 1 KB, thousands a second | 6.5–8.2 | 19–21 | 19–21 | |
| µs of CPU | 121–156 | 212–234 | 218–251 | 45–57 |
| 10 × 15 KB, thousands a second | 9.1–10 | 23–25 | 17–19 | |
| µs of CPU | 99–109 | 174–201 | 244–279 | 34–37 |
| 1 record, thousands a second | 50–54 | 52–64 | 55–66 | |
| µs of CPU | 18–20 | 64–86 | 68–83 | 20–25 |
| 100 records, thousands a second | 4.8–6.3 | 8.1–9.4 | 10–12 | |
| µs of CPU | 159–206 | 619–685 | 454–483 | 40–81 |

One key costs three to four times Valkey's CPU here, against twice on three cores. With 32 connections over eight threads, each wake-up probably finds less work. That wasn't profiled.

`timing.py` ran alone there, three times. For 500 embeddings `get_arrays` took 0.94, 0.92 and 1.15 ms, and Valkey 0.85, 0.82 and 1.02. That is 11 to 13% more, so the target is still missed. From three datasets the ratios were 0.97, 0.99 and 1.09.
No code of the gateway or the Python client was changed for this.

**Two traps.** With `TARN_CROWDED` set, the gateway has no optimising compiler, and the wait for its reply was 1.96 ms against 0.86. And some runs that showed Tarn at 0.6 of Valkey's time were void, since their redis-py lacked hiredis.

In a profile of that read, a sixth of the gateway's samples were in finding held values, and another sixth in copying each to an array of its own. Both wait for memory. Avro's decoder took 8%. Turning the held values off changed nothing
(a wait of 0.91 ms against 0.86). Filling Arrow's buffers straight from the client's views is the next thing to try.
