# Sending replies without a copy

## The problem

At 900,000 keys/s of 1 KB, a one-core server spent 28% of its time in `post_alloc_hook` and 3% in `_copy_from_iter`. The kernel
takes fresh pages for each write to a socket and zeroes them, and on loopback the last core to touch them was the receiver's.
Netty and Tarn's own network code together took under 5%. All figures are from one shared 32-core virtual machine.

## What was tried

A C sender on one core, 16 closed-loop callers, Zipf 0.99 over 500 MB, Cubic. CPU ns a key; the ranges are over six rounds in
which the variants took turns, and the other figures over one or two.

| How a reply leaves | 50 × 1 KB | 10 × 1 KB | 10 × 15 KB |
|---|--:|--:|--:|
| Copied to one buffer, then `write` | 542–822 | 1,464–1,740 | 7,200 |
| `writev` from the mapping | 527, 681 | | 6,500 |
| `vmsplice` of each entry from the mapping | 678, 777 | | 2,500 |
| Copied to a ring of 2 MB, which is spliced | 493–826 | 1,587–1,860 | 6,000 |
| The same, 8 MB | 466–650 | 1,521–1,863 | 4,500 |
| **The same, 32 MB** | **465–538** | 1,573–1,741 | |
| 8 MB on 4 KB pages | 481–662 | 1,459–1,825 | |
| 8 MB of shared memory, sent by `sendfile`, which Netty offers | 506–632 | 1,622–1,774 | |

A larger ring is faster: its lines have left the receivers' caches by the time they are written again. Below about 20 KB a
reply gains nothing.

## The choice

One pool of 512 KB slabs, used in order, for replies from 20 KB. Splicing each large value straight from its file is better still at
15 KB. It was not built, as a retired base's files are overwritten by the next push, and an entry of the same key at the same
place would pass its checksum as the wrong version's.

The kernel doesn't say when it has let go of spliced pages. An acknowledged byte may still sit unread in a local peer's socket, so the
send queue's length proves nothing, and `MSG_ZEROCOPY` copies on loopback. So the caller returns a receipt with its next request.
A slab whose connection closes first gets new pages. `ReplySlabsTest` fails without that.

TLS has to see the bytes, so a secure cluster gains nothing.

## Look-ups, in process

`ReadService` driven by a loop, 50 keys of 1 KB from six partitions, replies written to a 32 MB ring. Median ns a key, in turns.

| Ahead of the copy | |
|---|--:|
| Load every line of each entry, as before | 338 |
| **Load each entry's two ends** | **315** |
| Nothing | 342 |
| The ends, and every second line; and the lines of the entry after next | 353; 351 |
| The ends, then libc's `memcpy`; then a Vector API loop | 335; 316 |
| No copy at all | 163 |

Two steps toward flat look-ups were tried and dropped. Fetching the stream's and the base's slots in one round, by bare address, gave
293 against 309. Reading the stream's index without bounds checks gave 155 and 167 against 177 and 169, at 40 B a value. Each gains
about 2% of what a key costs a server, and each needs the index to wait for readers before it is freed.

## Wrong guesses

- That an event loop of our own would gain 16%, as it had in a prototype. Netty's share of the profile is 1.4 to 2.9%, so none was built.
- That splicing had lost for good. It had been tried one small entry at a time, and under BBR.
- That the gain on one server would carry over to six. With all six and their 18 clients busy, the same machine took 1,000 to
  1,250 ns a key on the network thread, against 750 for one server. Waking a client alone took 10 µs a message.

## The tail on one core

A trace of the scheduler showed the network thread waiting up to 4 ms, one timer tick, behind the compiler, the seal of a push or
the wiping of a retired base. Sleeps in Tarn's own long loops can't reach the compiler or the kernel. Six servers without a push,
10 s a trial, switched within one run; p99 in ms:

| Thousand keys/s a core | 700 | 750 | 850 | 950 |
|---|--:|--:|--:|--:|
| With those sleeps | 5.2 | 4.3 | 5.2 | |
| **And a thread that wakes every 0.8 ms**, for 1.6% of the core | | 3.0 | 4.0, 3.8 | 4.9 |
| Clients stay with a replica that has answered within 2 ms, so that requests share messages | 7.6; 6.3 with the thread | | 6.1; 6.4 | |
| The same within 1 ms | 4.1 | | 3.6 with the thread | |

The waking thread replaced the sleeps. Staying with a replica saved up to 9% of a server's CPU, but within 2 ms it more than doubled
the median, and within 1 ms its gain was inside the noise. It was dropped.

## Lending was removed

Measured again in Java, once connections were no longer [paced](flat-look-up.md), lending paid at no size. These are ns a key on the read thread, with lending and then
without, from two servers that took turns every 50 ms (`trials/reads/Stand.java`):

| A reply | Linux 6.18, with a few percent stolen by the host | Linux 7.3, a shared machine |
|---|---|---|
| 22 × 1 KB | 1,297, 1,223 | |
| 50 × 1 KB | 1,367, 1,380; 1,225, 1,155; 1,250, 1,249 | 959, 1,008; 907, 934; 924, 919; 962, 963; 909, 900 |
| 100 and 200 × 1 KB | 968, 1,008; 986, 979 | |
| 10 × 15 KB | 8,190, 8,027; 6,247, 6,580; 6,596, 6,612 | 7,164, 7,013; 6,861, 6,457; 6,547, 6,297; 5,611, 5,867 |
| 30 × 15 KB | | 4,126, 4,042 |

Switched inside the main job's cluster on a quiet machine, the whole server took 1,119 and 1,079, then 1,101 and 1,135, and with the defaults 750 and 756.

So it was removed, with its 32 to 128 MB of slabs. It was never tried over a real network card, which might favour it.

## That was a mistake

The main job then cost 1,150 to 1,240 ns a key, where it had cost 1,070. The trials above had one server on an otherwise idle machine, or lasted 4 s each, in which the machine drifts by more than the gain.

The better instrument switches variants every 17 ms inside the real cluster, in all six servers at once, and each read thread adds up its own CPU time for each variant
(`trials/reads/prefetch-instruction.patch` and `variants.py`). These are its ns a key, in one run each:

| | Copied | Lent |
|---|--:|--:|
| `main-job` at 740,000, on a quiet 32-core virtual machine (AMD family 25) | 1,132 | 1,049 |
| The same with prefetch instructions | 1,139 | 1,057 |
| At 760,000, overloaded, with 11% stolen by the host | 1,149 | 1,107 |
| `10x15KB` there | 7,221 | 6,560 |
| One server on a shared machine (family 26), three runs | 995; 1,005; 786 | 971; 955; 769 |

In the main job, the kernel's copy alone took 169 ns a key. Presumably its fresh pages were last read by a client's core far away. So lending is back.

## Machine code for the copy

Java has no prefetch instruction and no non-temporal store, but it can call a dozen bytes of machine code (that patch, and `ways-to-fill-the-ring.patch`). These are changes in the read thread's time.
The column for lent replies on family 25 is from the overloaded run, but for its second figure.

| | Family 25, copied | Family 25, lent | Family 26, lent |
|---|--:|--:|--:|
| Prefetch the entry four ahead | −1% | −2%, +1% | −6% |
| Prefetch the ring for writing | | 0% | −2% |
| Both | | −2% | −10% |
| Non-temporal stores; with the entry four ahead | | +1%; −4% | +1%; −8% |
| Prefetch each entry as the look-up finds it | +1% | | |
| `memcpy`; `rep movsb` | | −2%; +2% | −2%; +1% |
| Load one byte of each page of the ring first | | 0% | −1% |
| A ring of 8 MB; of 128 MB | | 0%; 0% | 0%; −1% |

None was kept. The guess was a tenth on any processor, and only the newer one gave it. That is too little for machine code of one architecture inside a Java server.
Prefetch instructions in place of the look-up's loads gained nothing on either, and cost 2% or more with values of 256 B.
