# Lean links: the network path of a wide read

## The problem

`fan-out-1x15KB` held 0.96 times Valkey, against a target of 1.5, and the client took 1.35 to 1.65 times the CPU of one in C. Earlier prototypes had the read thread at
1.3 times Valkey with small changes, and at 1.6 with an epoll loop of its own that sealed records with the JDK's cipher, and had no handshake, rights or back-pressure.

All figures are from shared virtual machines with AMD EPYC cores. [`trials/links`](trials/links/README.md) has the rig, in which variants take turns of 50 to 300 ms on one core.
Its ratios differ by about 0.1 between runs, and by less within one.

## Where a key's time went

`bench ladder --shape fan-out-1x15KB --one-region`, at 10,000 keys a second without a push, one profile each. Cells are µs a key. The last column is not measured:
it is the kernel's part as Tarn has it, and the cipher over a value that is not in the cache.

| | Tarn before | Valkey | The least over TCP |
|---|--:|--:|--:|
| Waking the client, which loopback charges to the sender | 9.2 | 11.1 | 9.2 |
| TCP, for both ends; waiting; copying and zeroing pages | 17.1 | 18.6 | 17.1 |
| TLS, with `SslHandler`; the C library | 7.0 | 10.3 | 2.3 |
| Netty and `core/net` | 5.9 | | |
| The value's first load and copies; the look-up; the rest | 6.5 | 7.6 | |
| **The read thread, by the kernel's own count** | **50.6** | **50.5** | **29** |
| Other threads; the compilers | 8.1; 3.5 | 0.2 | |

So over half is the kernel's. In the rig, with a driver that sleeps, the C floor itself reached only 1.38 and 1.42 times Valkey. It has no look-up, TLS state or feed.
**Over loopback with sleeping clients, 1.5 is thus out of any server's reach by CPU.** With a driver that polls, C reached 1.96 and 2.07.

## The cipher decides the design

| To seal 15 KB, from the cache | µs |
|---|--:|
| OpenSSL 3.6. BoringSSL has such vector code too | 1.0 |
| JDK 25, once the optimising compiler has done it, after about a second of such work | 1.5 |
| JDK 17, which the client supports | 4.1 |
| JDK 25 with the quick compiler alone | 310 |

A record layer of our own would have to use the JDK's cipher, since Netty's BoringSSL exports none. Every command, every young client and every deoptimised server would then
run at 50 MB/s. So **BoringSSL keeps all of TLS**, through the standard `SSLEngine`, and what went is everything around it.

## What was built

The cost was each connection's cold objects: the channel, its pipeline, contexts, configuration, allocator handle, outbound buffer and `SslHandler`, and four pooled buffers a message.

- `LoopSockets` wraps Netty's epoll handler. For a plain "readable" event, the `Link` reads the socket itself. Netty keeps every other event.
- All of a loop's links pass their bytes through the same four buffers (`Scratch`). A connection holds memory only for half a record or half a frame.
- Replies go straight to the socket. What it doesn't take is copied to Netty, and later bytes then queue behind that. So back-pressure, limits and moves between threads are as before.
- Without epoll or BoringSSL the same code runs on Netty's reads and writes, and on the JDK's engine. It uses no private field and needs no JVM flag.
- A lane's connections share one timer for their deadlines (`Sweeps`). Each had its own.
- BoringSSL never replaces a key, and RFC 8446 allows one about 390 GB. A caller now opens a new connection after 256 GiB, and keeps the old one until its requests' deadlines. If that one breaks meanwhile, they fail only then.
  Callers of 0.5.0 don't do this, and servers don't enforce it. The first version waited until nothing was awaited, which a reviewer, a model, noted may never be.
- `Keyring` judged every connection's certificate every second: 3 ms a second for 2,048 connections, and 52 ms in a client with 4,500 on a crowded machine. It now judges each once,
  and again when the keys change or the first of them expires. That took it to 0.45 ms a second.

A whole loop of our own would have needed its own connecting, closing, timers and a second version for other systems. The prototype's further gain is mostly what it leaves out.

## What it gave

Valkey's CPU a key, divided by the variant's, for the read thread. A cell has one figure for each run.

| | Before | Links | The prototype's loop | C |
|---|--:|--:|--:|--:|
| 15 KB, 2,000 connections, 64 in flight, polling driver | 1.21 | 1.53, 1.51 | 1.95, 1.77 | 2.07, 1.96 |
| The same with 16 in flight | 1.02 | 1.27 | | |
| Two keys a message, 16 in flight | 1.30 | 1.56 | | |
| 12,000; 16,000; 20,000 a second, sleeping driver | 1.00; ; 1.03 | 1.09; 1.14; 1.17 | 1.37; 1.32 | 1.42; 1.38 |
| The modelled card, the whole core, 64 in flight | 1.15, 1.14, 1.18 | 1.51, 1.38, 1.40 | 1.66 | 1.70, 1.79, 1.75 |
| 50 keys of 1 KB, 16 connections, full | 1.79 | 2.00 | | |
| That without TLS, against Valkey without | 1.52 | 1.60 | | |
| One key of 1 KB without TLS, likewise, in two trials | 1.08, 1.11 | 1.04, 1.04 | | |

The last row is worse. That build also has the server's new queue, and the two were not told apart.

**The client** read 100 keys from 501 servers for 1.32 to 1.35 times less CPU, in four trials of two runs: 21 µs a key against 29 back to back, and 26 against 35 with pauses.
Without any JVM flag it cost the same, on JDK 25 and on 17, and gained 1.20 and 1.32 there, in one run.
On six servers with 1 KB it gained 1.26 with TLS and 1.19 without, in one run. `bench clients wide --servers 501` gave 31.6 µs against 43.5, beside C's 19 to 20, in one run each on shared cores.

**Gateways** took 3 to 45% less CPU a request in `bench gateway --rates`, in one run each. But Valkey's own CPU was 1 to 24% lower in that run too, so only the reads of single records clearly gained.
Their callers' side still goes through Netty's pipeline.

With one part turned off at a time (`switches.patch`), in one run on a crowded machine. Cells are the finished build's CPU a key, divided by the variant's.

| | Server, 16 in flight | Server, 16,000 a second | Client |
|---|--:|--:|--:|
| Netty reads the sockets | 0.94 | 0.94 | 0.93 |
| Netty writes to them | 0.92 | 0.92 | 0.97 |
| Both | 0.91 | 0.93 | |
| A timer for each connection | | | 0.98 |
| The build before | 0.87 | 0.84 | 0.76 |

Either one touches the channel's objects, so the two gain only together. The rest is the shared buffers and the loss of `SslHandler`, which were not told apart. The new client also has that day's new routing, which the first runs above did not.

## The whole server

`bench ladder --shape fan-out-1x15KB` on a quiet machine, with one server of each build. Every trial has a push and a swap. The new build has [the alarm](core-alarm.md), and not yet the queue.

| Keys a second | | µs a key: all; the read thread | p99 of each window, ms |
|--:|---|---|---|
| 13,000 | Before | 70.9; 57.3 | 406, 7.5, 3.5 |
| | Links | 64.4; 53.1 | 1.2, 1.1, 2.5 |
| | Valkey | 59.6; 58.9 | 21, 20, 42 |
| 16,000 | Before | 59.2; 51.0 | 36, 11, 5.3 |
| | Links, and once more without the alarm | 58.2; 50.6, and 54.6; 46.7 | 25, 6.3, 11, and 6.7, 9.1, 4.1 |
| | Valkey | 88.8; 57.7 | Reads failed |

**The whole server gained 2 to 9%, and not the fifth that was asked.** It was kept for the client, and for the saturated server, which gains a fifth or more.
The read thread costs 10 µs more here than on five shared cores. Our guess is the waking of eight nearly idle clients, in place of two.

A second run had the session's last build, on another machine whose host kept 20 CPU-seconds from it in 266 s. There was no time for a search.

| Keys a second | | µs a key | p99 of each window, ms | p99.9 |
|--:|---|--:|---|--:|
| 7,000 | Tarn | 86.6 | 0.65, 0.90, 0.68 | 5.8 |
| 14,000, its first push | Tarn | 62.6 | 12.3, 5.2, 2.0 | 17.5 |
| 16,000 | Tarn | 55.4 | 11.9, 2.5, 5.2 | 15.3 |
| 13,000 | Valkey | 58.5 | 1.0, 1.0, 64 | 111 |

So **the ratio is about 1, and both targets are missed.** Valkey failed 13,000 in both runs, and had held 13,300 before. The cause of the p99.9 at 7,000 was not traced.
Young collections, of about 3.5 ms every 7 s on shared cores, are the first suspect. The shapes `-polling` and `-mtu1500` still have no held rate, though the second now runs.

## What didn't pay

Each was measured against links, in the same run.

| Tried | Gain | |
|---|--:|---|
| Records of our own after BoringSSL's handshake, with the JDK's cipher and 36 bytes of state for each direction | 4 to 5% of the read thread | `own-records.patch`. Not worth a record layer, nor the cliff above |
| Calling BoringSSL past Netty's engine | None | The same patch |
| Touching the objects of all ready connections first, so that their misses overlap | None | `touch-ahead.patch` |
| Huge pages for BoringSSL's heap | None | |
| In the client: no concurrent queue, one look-up less, and no stores into the engine | −1 to 2% | `flat-outbox.patch` |
| `MSG_ZEROCOPY` in the C floor, over the modelled card | −7% | Copying and zeroing pages are under 2% of Tarn's core here, so it was not built in Java. A real card may differ |

We expected sealing straight from the value to matter. A copy within the cache is 0.15 µs, and the value's first load costs the same whoever makes it.
We also expected the Java objects' misses to be worth chasing one by one. No two together were.

## What is left

Of the read thread's 40 to 44 µs at 12,000 to 16,000 a second, 62% is the kernel's, and half of that is the client's receiving and waking. BoringSSL has 12%, two thirds of it in misses on its own
state. Java has 20%, a quarter of it for the value. In the client the kernel has 45%, BoringSSL and its copies 17%, `core/net` about 12%, the reply's copy and checksum 5%, and routing most of the rest.

Next, in order: trace the slow reads at 7,000; search the `-polling` and `-mtu1500` shapes, where the rig shows a gain; and cut the push's cost on the server's other threads, which take 8 to 11 µs a key.
[A later entry](stalls.md) follows those up, and shows that our own settings caused Valkey's collapses above.

## Mistakes

- One read of the socket can now bring 256 KB, and all its gets had one time of arrival. So a backlog on one connection showed no wait, and wasn't shed. `RehearsalTest` failed on the main branch for 27 minutes,
  as we had run it by a pattern that matched nothing. The clock is now read for every eighth get.
- A link first learned of its new loop from Netty's event, which comes after the move's listeners. It closed itself rather than use another thread's buffers, and `CallLoopsTest` showed that.
- The shape with a link had never begun a trial with `--one-region`. Its log ran the JDK's cipher without the optimising compiler.
