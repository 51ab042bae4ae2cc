# The main job's lost ground: a backlog had stopped making gets cheaper

## The problem

`main-job` held 1.40 to 1.48 times Valkey, against a target of 1.6. A key cost its server 1,220 ns in 0.6.0, and 1,150 in 0.5.0. [An earlier search](stalls.md#the-main-job-against-050) found no cause on one server.

Unless a section says otherwise, figures are from four cores of a crowded virtual machine (AMD family 26, Linux 7.3). [`trials/hot`](trials/hot) has the tools.

## Where a key's time goes

These are ns a key in `bench ladder --shape one-server --one-region`, in one profile each. Tarn ran through a push and a swap, and the others without a reload.

| | 0.5.0 at 736,000 a second | `048debf39` at 750,000 | `bare` at 750,000 | Valkey at 500,000 |
|---|--:|--:|--:|--:|
| The kernel: TCP and the rest; waking the client | 217; 84 | 224; 100 | 246; 129 | 334; 200 |
| Loading and copying the values | 259 | 258 | 109 | 202 |
| The look-up | 79 | 82 | | 115 |
| All else on the read thread | 132 | 131 | 47 | 311 |
| **The read thread, by the kernel's count** | **850** | **877** | **583** | **1,225** |
| The push: fetching and storing; sealing, wiping and compacting | 30; 26 | 34; 26 | | |
| The stream; the server's loop | 17; 29 | 21; 33 | | |
| The compilers | 61 | 48 | | |

In turns of 50 ms on one core (`turns.sh`), the read threads of 0.5.0, 0.6.0 and `048debf39` took 783, 775 and 761 ns. **So no code had become dearer, and reserving memory for reads costs a plain get nothing.**

## The cause

This rests on a model, on one real read thread, and on one run of the main job with each build.

A read of the socket, a write and the client's wake-up are a third of what a get of 50 keys costs. Gets that wait in one connection share them, so in 0.5.0 a server became faster as it filled. Two changes of 0.6.0 undid that:

- The queue polls the sockets every millisecond, and answered in order of arrival. So only gets of one poll could share a write, however long the backlog was.
- A server's reported waits made a busy client leave it at random, just when it was full.

Neither shows on `one-server`, whose two clients have no other server. The trials of the release agree: at 804,000 keys a second, 0.6.0 had a p99 of 1,581 ms at 1,209 ns, and 0.5.0 at 802,000 had 5.5 ms at 1,151.

## The options

Four cores can't fill six servers, so `Sharing.java` models one slice. Cells are a read's p99 in ms, in three seeds. The model's servers are about a sixth faster than real ones.

| Thousand keys a second | 900 | 950 | 1,000 |
|---|---|---|---|
| 0.5.0 | 2.2, 2.1, 2.2 | 3.2, 3.0, 3.1 | 4.8, 6.1, 4.5 |
| 0.6.0 | 7.3, 7.0, 7.3 | 30, 15, 20 | 222, 198, 225 |
| Waits don't count against a server that the client stays with | 6.2, 5.6, 5.1 | 24, 24, 27 | 217, 227, 197 |
| A connection's queued gets are answered together | 3.4, 3.1, 3.2 | 7.1, 4.9, 5.9 | 10, 9.9, 9.5 |
| **Both** | 2.6, 2.7, 3.0 | 5.6, 4.4, 4.4 | 9.1, 9.1, 9.8 |
| Both, and a client prefers the server that it came to last | 2.3, 2.5, 2.4 | 5.3, 4.3, 4.9 | 11, 9.0, 14 |
| That, and it stays for up to 8 calls | 2.7, 2.6, 2.6 | 4.1, 3.7, 3.8 | 8.4, 7.6, 7.6 |

The last two rows gain about 2% of the rate, and only a model shows that, so they were not built. Letting a get join others of at most 2 or 4 ms before it gave 16 and 11 ms at 1,000, where 10 ms gave 9.
Some of 0.5.0's lead stays, since the queue reads each socket more often. It must, to protect a quiet dataset.

`Arrivals` keeps a line as runs of one connection's gets. A run takes no more once its first get has left, or one busy connection could hold the thread. **The cost is fairness within a dataset:** a get may be passed by those that came up to 10 ms after it.

## What it gave

With a real read thread nearly full, `turns.sh get "10 100000 50"` gave these p99s in three trials: 17, 13 and 11 ms for `048debf39`, 3.5, 6.9 and 3.5 for 0.5.0, and **7.0, 7.0 and 6.6** as built. A first version with a bound of 4 ms gave these p99s in ms, in one trial each:

| Keys a get, gets a second, connections | `048debf39` | 0.5.0 | Runs |
|---|--:|--:|--:|
| 50, 28,000, 50 | 38 | 11 | 4.8 |
| 50, 31,000, 50 | 12 | 7.8 | 9.1 |
| 10, 90,000, 50 | 15 | 5.4 | 4.6 |
| 10, 110,000, 50, which overloads it. The cells are ns a key | 1,155 | 958 | 1,044 |

The main job ran once with each build, on a quiet machine of 32 cores. Valkey held 546,000 keys a second a core there, and failed 580,000.

| | Held | Failed |
|---|---|---|
| `048debf39` | 716,000, at 1,310 ns | 758,000, at 1,276 ns and 18 ms |
| `33a00ad76` | 755,000, at 1,236 ns | 799,000, at 1,156 ns and 7.4 ms, in the swap's window alone |

A get also made an object for each of its partitions, which was 10 of the server's 25 MB of garbage a second. Those are now reused. That came after these runs, and its gain in rate was not measured.

## What didn't pay

| Tried, in turns on one core | The read thread's CPU, in three trials |
|---|---|
| The stream's and the base's slots fetched in one round (`one-round-of-slots.patch`) | 1.02, 1.03, 1.02 |
| Compact object headers | 1.02, 1.03, 1.02 |
| AVX-512 for short copies | 1.01, 1.03, 1.00 |
| No AVX-512 | 1.02, 1.02, 0.97 |

We guessed that the swap throws compiled code away. Two servers' logs showed no deoptimisation on a read thread through two swaps. In a trace of one swap, the longest gaps between reads had hardly a sample of any thread, which points to the host.

## What stands in the way of 1.6

**The target is missed: that one run gave 1.38.** Against 546,000 it needs 874,000 keys a second, or about 1,060 ns for the whole server with the core 93% busy. The read thread alone takes 1,010 there, and the other threads 150.
Sealing a push takes a seventh of the core for two seconds, on all servers at once. Over a third of the read thread is the kernel's, and a third waits for memory.
Only [prefetch instructions](lent-replies.md#machine-code-for-the-copy) have shortened that wait, and Java has none.

## One key of 15 KB, with polling clients

These are µs a key in `fan-out-1x15KB-polling`, through a push, in one profile each. Tarn had 26,000 keys a second, and Valkey 21,000. Both trials were void.

| | Tarn | Valkey |
|---|--:|--:|
| The kernel | 13.9 | 16.7 |
| The TLS library and the C library | 5.0 | 9.1 |
| Loading and copying the value | 2.8 | 2.6 |
| All else on the read thread | 4.2 | 4.0 |
| **The read thread, by the kernel's count** | **28.3** | **33.6** |
| The push, the stream and the server's loop | 4.5 | |

Tarn held 20,000 at 33.6 µs without its compilers, and Valkey 16,000 at 33.7. Neither limit was found. **By CPU the ratio is 1.02, so the target of 1.5 is missed.** That allows 22.4 µs, and the first three rows already take 21.7.
With no Java on its read thread at all, Tarn would do about 1.2 times Valkey. C's 1.8 to 2 has records of its own, no push and no stream. Nothing was changed for this shape, since a connection of it seldom has two gets waiting.
