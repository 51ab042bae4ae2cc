# Servers that come back

## The problem

`shift-back` once failed 44,856 reads from the moment a region returned. That run's errors weren't kept, so it was repeated with
each thread's CPU sampled every second. All figures are from one-core servers on a shared machine, at a load of 80 to 200.

- **The rehearsal did little.** It ended at the first real read, after 2 to 3 s, and had kept the core so busy that the optimising
  compiler never ran. At 16,500 reads a second the core was then full for 9 s, and p99 was 6.9 ms. That run failed no read.
- **A cold server fails reads.** With no rehearsal and 22,000 a second, 5,689 failed, nearly all in the first second: a third ran
  out of their 100 ms, and the client refused the rest.
- **The client could keep that going.** Its window learned only from answers, and behind a queue that is longer than the timeout
  there are none. In `OverloadTest`, after one stall of 200 ms at twice the capacity, it sent everything and got nothing for as
  long as the test ran. Whether this made the 44,856 is a guess.

## Options

| Option | Why, or why not |
|---|---|
| Rehearse before the server joins | Not built. Catching up would come after it, and a cluster that restarts whole would answer nothing meanwhile |
| Clients raise a new server's share slowly | Not built. Each would need the server's age and the others' load, and the first reads would still run slow code |
| Send the excess to another region | Not built. It spreads an overload, and a short timeout doesn't allow the trip |
| **The server says that it is warming, and clients treat it as drained** | One flag in the control state, and a rank that clients already had. It still answers when nobody else can |

The rehearsal now rests for half of the time, and goes on until the compiler has been nearly idle for a second. That took 11 to
27 s. The last of it gains little, so it stops at 20. Real reads end it only if they keep coming, as then clients have no choice.
A local cluster's servers share their cores, and keep the short rehearsal, so that it starts as quickly as before.

A read that times out now counts as a jam in the window. The same test then answers 100% of capacity from the third second.
Ten such clients get only 20%, since the window's curve lets their queue reach 100 ms, but they leave no backlog.

With warm servers, 224 reads were still refused, in a window whose p99 was 31 ms. They had waited a fifth of their 100 ms.
A read may now wait up to 50 ms if that is at most half of its timeout. Lasting overload is refused after 20 ms, as before.

`shift-back` then passed in its one run, at 21,500 reads a second: no failed read, and a worst p99 of 3.6 ms while a server
restarted and 3.9 ms once the region was back.

## What is left

Real traffic still throws some compiled code away: some 15 to 50 times in a server's first 13 s of it. The rehearsal has one
partition and one stream segment, and no feed.

## Waiting in a callback

A read's timeout runs on the network thread that owns it, so `join()` there could wait for ever. Completing futures on another
thread would cost every read a wake-up. The client's futures refuse to be waited for on a network thread instead.

## Rehearsing the real path, and serving first

The rehearsal used neither TLS nor direct reads, and it began before the replicas were open. When all servers restarted, nothing was
answered for 11 to 12 s on 3 × 6 servers. These are single runs on three one-core servers of a shared machine, with 1,500 reads a second.

| | Until reads were answered again, to about half a second |
|---|--:|
| With [ranks](threads.md) | 5.7 s, 7.0 s |
| And the rehearsal waits until the replicas serve | 5.4 s |
| And the compilers are ranked as the first thing in `main` | **3.3 s** |

The guess was that the rehearsal was the cause. But the optimising compiler took 0.57 s of the first two, at full priority, and the main
thread took longer beside it. A class archive would save more, and was not tried.

The rehearsal now uses the node's own certificate over loopback, and reads half of its data directly once a real replica is cold. Rehearsing on
the real replicas was rejected: it needs their keys, and would fill their cache and their traffic figures. With 600 MB of data in 960 MB of memory,
the first 2 s of traffic took 3% of the core in the quick compiler, where it was 9%, and 12% in the reader, where it was 15%. **No gain in the tail
was shown**: p99 was 15 and 52 ms in those seconds, against 12 and 7, with a generator that was itself 4 to 5 ms late.

The deoptimisation log showed why the first real reads still threw the look-up away. A new thread's arrays have to grow, and the rehearsal's had
grown before any profile was taken. It now starts afresh every hundred flushes.

## A backlog that was never rehearsed

In a window of the main job whose p99 was 41 ms, the deoptimisation log had five methods of Netty's write path at one instant. A connection had become unwritable for the
first time. The rehearsal's backlog was meant to cause that. Counting showed that with data in memory it never did, as the socket and the channel hold several megabytes. The rehearsal's
connections now hold a few hundred kilobytes, and the same count was 2,063 in ten rounds.

## A rolling restart at 55% of the peak

On three servers, two then carry 82% of their peak, so any slow second breaks a window. Runs had failed 44 and 11,322 reads. The host had stolen much CPU in the second, and a repeat at a fixed
12,595 reads a second failed none, so no regression was found. But its slow reads fell in the very seconds in which a server was stopped. The deoptimisation log showed two causes.

- The rehearsal's own end closed connections and threads for the first time, and the first probes and real reads took branches of their own. Some 30 compiled methods, Netty's read and flush among
  them, were thrown away within 0.5 s. At that moment the server became ready, the next was stopped, and it got half of all reads.
- A neighbour's closing connections threw away three of Netty's methods in the servers that stayed, just as these took its reads.

| Option | Result |
|---|---|
| `-XX:PerMethodTrapLimit=0` | Rejected earlier for its [cost](read-path.md) |
| [Send a warming server copies of real gets](trials/practice-gets.patch) | 52 reads failed, and p99 was 21 ms at a lower rate. It leaves both causes' timing as it is |
| The server names its share in its replies | Not built. A fixed ramp needs no change of the wire |
| **One read in 128 considers a warming server, and that share then doubles each second** | Chosen. The server is ready only after those 7 s |
| **The rehearsal has acts, each with its own connections and threads, and a caller that hangs up** | Chosen |
| **A server that is to stop first reports that it is warming, and answers for 2 s more** | Chosen. The load moves before the connections close |

These are `tarn bench clients restarts --regions 1 --peak 22900` on half of a quiet 32-core virtual machine, with a scenario running on the other half.

| Code | Failed reads | Worst p99, ms |
|---|--:|--:|
| Before | 0 | 12.7 |
| The ramp and the acts, two runs | 0 and 65 | 10.6 and 11.4 |

So those two **showed no gain by themselves**. In the second run the slow seconds were again those of the stops, while `kill -9` at the same rate gave 2.3 ms. That led to the last option.

The failed reads had [another cause](bugs/H460-hiccup-taken-for-overload.md).

## A class archive

When all servers restart, a server loads 8,000 classes in the 5 s until it serves, at an even pace. A class log showed no wait worth the name.

| Option | Why, or why not |
|---|---|
| `-XX:+AutoCreateSharedArchive` | Not built. It writes at a clean exit, so a server that has only ever been killed has none, and it needs a folder that it can write |
| A server makes the archive after its first start | Not built. That is a second JVM within a container's limits, beside the first reads |
| Ship an archive | It fits only one build of the JDK and one class path |
| An ahead-of-time cache | It had [gained no more](local-cluster.md) than an archive |
| **An installation makes one, and the launcher reads it if it is there** | The script that whole test runs already used. So those gain nothing |

From its first class, a server on a busy machine took 2.3 s with the archive to reach the point that had taken 5.0. That includes reading only the `server` command's options, which the log put at 0.4 s.

| `tarn bench clients blackout --regions 1`: seconds in which reads failed | Before | Without the archive | With it |
|---|---|---|---|
| Five cores of a busy machine, 500 reads a second | 5.3, 7.3 | | 4.8 |
| The same cores, 1,500 a second | | | 4.5 |
| Four runs side by side on a quiet 32-core virtual machine, 1,500 a second | 6.9 | 8.7 | 6.2, 9.3 |

So the start is quicker, but **the quiet machine showed no gain, and the target of 5 s is missed**. Its runs with the archive made 0.7 and 1.7 repeated calls a read, against 0.1 before and 0.3 without.
An untested guess: a server that listens before the controller has marked it down gets every read and its retries, and refusing them at the reads' rank starves its own start. A client's retries after
"This server doesn't know the dataset" are not even budgeted. The local runs' generator had one core, and may not have pressed as hard. A regression is not ruled out.

## A closed port, and an ahead-of-time cache

**Main had not regressed.** On five shared cores at 500 reads a second, most reads failed for 5.1 s with 0.5.0 and for 5.9 s with 74d58fa6, in one run each. But the benchmark had come to report the *last* failed read,
which there was at 13.1 s. Such stragglers fell within the rehearsal, which ran at the reads' own rank, though the manual said otherwise. It now runs at the stream's rank.

| Option | Verdict |
|---|---|
| Keep the port open for peers, and stop reading a connection at its first get | Not built. The gets that pile up look fresh when they are read, and would be a cold server's first overload |
| Close a connection at its first get | Not built. Each attempt would cost a TLS handshake in a cold process |
| **Keep the port closed until all replicas serve, or for 4 s** | Chosen. Peers wait that long at most, and read the log meanwhile. A new cluster's servers wait the whole 4 s |
| A cache in place of the class archive | A cache is recorded from one process. So servers and gateways get one each, and commands and the tests keep the archive. CI trains nothing |
| Drop the rehearsal | Not done. A cache holds profiles and no compiled code, and with it the rehearsal still took 10 to 15 s to satisfy the compiler |

**JDK 25.0.3 runs the classes of a stale cache.** A jar of one class was rebuilt under the same name, and the program printed its old text. So the launcher names a cache by a checksum of Tarn's jars, the other jars' names and the JDK's release file.

These are single runs on a quiet 32-core virtual machine, where the first two ran side by side. The figures are seconds after the kill.

| `tarn bench clients ...` | Most reads are answered from | The last failed read |
|---|--:|--:|
| `blackout --regions 1 --peak 28600`; before, 15.7 to 18.5 | 5.0 | 5.3 |
| The same with `--tls --value-bytes 15360 --peak 600` | 5.7 | 6.2 |
| `power-cut`: 3 × 6 servers and the log, under 10 MB/s | 9.3 | 14.6 |

**The targets of 3.5 and 10 s are missed.** A quarter of the first run's failures came after a port had opened: the first server to open gets all three servers' reads while it is cold, and sets a cutoff that takes a second to fade.

The start itself is bound by one core. With TLS and no stream, on a busy machine, the port opened after 2.6 to 3.2 s: 0.3 in the launcher, 0.4 until `main`, 0.35 for the command line, 0.7 for TLS and checking in with the controllers, and 0.8 for the replicas.
The quick compiler took 0.6 s of that. With a stream of 1.5 MB/s the replicas took about 4 s, on cores that CI shared.

Next: check in while the stores open, drop the launcher's second JVM, and find the stragglers of `power-cut`.

That is continued in [the timelines](start.md).
