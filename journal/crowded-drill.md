# Fitting the drill of 3 × 200 servers on one machine

## The problem

[The drill](drill.md) had failed three times by filling 32 cores. The blame had gone to lone writes, each of which makes a round of fetches and polls in every region.

## Where the cores went

`trials/feed/lone.py 24 520 30` runs 72 servers with 520 partitions, here on four shared cores. Each column is one run. CPU times varied by half between runs, so only wake-ups can be compared.

| CPU in ms, and wake-ups | Before (45e3b38b) | With the changes below, but for H480 and the scrub | With those too |
|---|--:|--:|--:|
| An idle second of the servers | 609; 2,913 | 486; 2,287 | 403; 1,609 |
| An idle second of three log nodes | 829; 1,941 | 740; 1,951 | 699; 1,847 |
| A lone write, beyond idling | 12; 49 | 12; 42 | 25; 50 |
| A partition of a push, beyond idling | 47; 49 | 47; 56 | 43; 55 |

So 330 writes a second are 4 to 8 cores, and **no change made a write or a push measurably cheaper**. The larger part was idling: the full cluster took 13.4 cores with no client at all.
The rest of the damage came from loops that added load once the log was late. No method stood out in any profile. A wake-up cost 220 to 380 µs, whatever it did.

## What was changed

| Change | What it gains by itself |
|---|---|
| Proofs go on while logs are created, and a late log is noticed with four partitions ([H481](bugs/H481-a-push-sets-off-a-stampede.md)) | Shown only in tests |
| Cursors stay with their copy ([H480](bugs/H480-cursors-go-back-to-their-leader.md)) | An idle reader wakes 0.8 times a second in place of 4.2 |
| With under eight cores, calls arrive on the loop that answers them, and a connection's timer ends with its last call | About 8 of an idle server's 40 wake-ups a second |
| The scrub rests for 5 s a replica between rounds | Its thread woke 3.6 times a second, and now 0.1 |
| After a lone record, the next fetch waits for one more and doesn't gather | Not measured apart |
| A question for metadata waits for a free connection, and a push's readers back off while they are refused | Not measured apart |
| A client no longer finds every partition's replicas after each plan, and plans are up to 300 ms apart | Not measured apart |
| A local cluster keeps each shared process of servers on one core | See below |

A wake-up is dear because it finds the caches cold: about 50 JVMs take turns on each core. These figures are cores, of one idle cluster whose processes were moved while it ran.

| Each process may use | Servers | Log nodes |
|---|--:|--:|
| Any core, before and after | 7.1 and 7.0 | 5.7 and 6.0 |
| One core | 4.3 | 4.2 |
| Two, shared with others | 6.5 | 5.7 |
| Four, shared with others | 5.3 | 5.9 |

That helps only a crowded machine. Huge pages gained nothing again: 1,552 ms for an idle second, against 1,395 without.

## The drill's runs

All had the whole plan, with its 330 writes a second.

| Build | Other programs' cores | Outcome |
|---|--:|---|
| Without H480 and fixed cores, under a profiler | 10 | **Void.** The generators missed their start, which was 2 s ahead. It is now 10 s for 100 clients |
| The same, without the profiler | 4 to 12 | **Stopped** after 50 s. It was overloaded before its rollout, and reads had begun to fail |
| 689de9a2, which also fixed log nodes to cores | 5 | **Stopped** after 55 s, and failing. It was steady on 20 cores. In the rollout three log nodes lost their lead for saving nothing, and a push found no cut. One had only a quarter of its core |
| The same, with the log nodes set free as they started | 0 to 4 | **All eight promises kept, and no read or write failed. One demand failed:** 1,202 of 2,158 rebuilds ended during the drain ([H482](bugs/H482-lag-holds-back-rebuilds.md)). The rollout took 34 s |
| e182379c with H482's patch | Not recorded | **Stopped** at its time limit, after its last fault and before its promises were checked. No read of the loaded dataset failed. The rollout took 55 s, with lags up to 19 s, and 1,068 rebuilds ended in time |

The question whether 9185c271 made things worse than 6de9b7bb was not answered. A cluster that idles so near its limit falls over with a few cores of other load, which would explain that run too.

## An idle server with a JVM of its own

Six servers ran on two shared cores, with 12 partitions (`PIN=15,16 REST=17-18 cost.py 1 6 p12 w1000,1024,12 i510 i40 i40 i40 i40`). Compilers are left out.

| Its age | Before (45e3b38b) | Now |
|---|--:|--:|
| Under a minute | 1.55%, 33 wake-ups a second | 1.56%, 28 |
| Three minutes | 1.17%, 33 | 1.14%, 27 |
| Nine to twelve minutes, four spans of a second run | Not run | 0.75 to 0.81%, 25 |

So age meets the target of 1%, and these changes did nothing for it. Code that runs once a second stays in the interpreter for minutes. Lower thresholds for the compiler were not tried,
since they would change how the read path is compiled.

## The control benchmark

[The manual](../docs/performance.md#the-control-plane) has the one whole run. Two others were cut short. The first met every target that it reached. The second had eight cores: 82 servers were wrongly
taken for dead at the start, a release took up to 1.2 s, new leaders 3.3 s, and a plan 1.5 s.

Release 0.2.0, on 22 shared cores, was quicker in places, and the cause was not looked for. A release took 0.10 to 0.15 s, new leaders 1.8 to 2.2 s, and a plan 0.75 s. Its controller idled on 0.21 cores,
and a change cost a server 12 ms. A client's cost for a change, then 6 ms, is now lost in the noise.

## With TLS and wide reads

The first such run [collapsed in its warm-up](drill.md#the-first-try-with-wide-reads). A model then ran three times on four cores: 3 × 33 servers, with the same clients, partitions, messages and writes to a server.
It has a sixth of the servers on an eighth of the cores, and all 300 clients and six controllers, so it is more crowded than the drill. It filled its cores each time, and never reached its end.

| Suspect | What the model showed |
|---|---|
| The clients' handshakes | Confirmed. All clients connected at their first read, at about 4 ms of CPU a connection for both ends. That filled the cores through the warm-up, and the first window's p99 was 6.5 s |
| 60,000 connections | Too few. Where 9,900 were expected there were 30,000, for the reasons below |
| Kafka's TLS | Confirmed for pushes: 29% of a servers' process and about 38% of a log node, in one profile of each |
| Cold JVMs | The interpreter had 6 to 16% of the samples. With no client the model idled on about 2 cores |

- **A stale control state sent each client to every server.** When the log is late all sources are stale, so a client tried two more each second, in all regions, and kept each connection. That made the log later still.
  Past 20 sources it now tries a new one every 5 s. In `StaleSourcesTest` a minute's stall makes at most 32 connections, where it made 121. The relays still try each other at full speed, but they are only 40 in a region.
- **The drill now connects a generator's clients in turn,** and waits for that before it fixes second 0. In the model this took about 45 s, no read of it failed, and the warm-up ended on 3.3 cores with a p99 of 0.3 s in the first window.
  That run had the change above and the compiler's flags below too, so the gains can't be told apart. It collapsed in its second window, soon after the recorded traffic had begun.
- **A client with mostly small reads opens a second connection to each server for its wide ones,** inside those reads. That is by design, and doubles the connections of `one-machine.toml`. It was left, and the drill opens them beforehand.
- **An overloaded log can stay overloaded through handshakes.** A build took the model's cores for a while in a push. Three minutes later nothing had recovered: one log node closed 27 connections a second, and even its peers failed to connect within 3 s.
  Kafka's clients give a handshake 1 to 4 s and then start again. **This is not fixed.** It was seen only with a third of a core for each log node.

### Cheaper TLS for Kafka: two tries, neither kept

| CPU for both ends, one run each on one core | The 10 first handshakes, each | After 260, each | A megabyte, of the first 48 |
|---|--:|--:|--:|
| The quick compiler alone, as in a crowded cluster | 71 ms | 20 ms | 121 to 131 ms |
| Both compilers, as in production | 116 ms | 17 ms | 15 to 21 ms |
| [The optimising compiler for the ciphers alone](trials/drill/ciphers.options) | 153 ms | 13 ms | 0.6 to 1.3 ms |

The last row gained nothing in the model: its two pushes took 55 and 47 s, against 45 and 51. Counting calls in all other code probably costs what the cipher saves.

[BoringSSL's engine under Kafka](trials/drill/kafka-on-boringssl.patch) passed its unit tests, with Kafka's own transport and either engine at the other end. Its first form kept every log node from starting, which the integration tests showed,
but only after it had gone to the pilot's machines. Mended, it **hung a push** there: the log nodes' network threads were busy in `FileRecords.writeTo`, followers lost their connections, and 490 MB were not written after 55 s.
With the JDK's engine the same push took 20 s. The cause was not found, and the gain was never measured. Whoever tries again should first test `transferFrom` against a full socket. [A later entry](cheap-tls.md) has the cause.

### The run of 3 × 200

`tarn bench drill local lab/verify/drills/one-machine.toml --servers 200 --tls --floor` ran once at `c2b41eff`, alone on 32 cores. It now reaches its verdict, in ten minutes, and **it failed**.
Of about 11,400 wide reads 41 failed, Fresh broke twice, and no window met the floor of 7.5 to 8.4 ms. The other seven promises were kept, no write failed, and all 832 rebuilds ended in time.

It is scaled down. Each region has 20 wide reads and 50 writes a second on 160 MB, beside 60 recorded reads and writes. The recorded dataset has 400 partitions, where the drill without TLS had 2,000.
The clients connect before the warm-up, so nothing judged meets a crowd's first handshakes.

| From second | Phase | p50 in ms | p99 in ms | Failed reads | Largest lag in ms | Busy cores |
|--:|---|--:|--:|--:|--:|--:|
| 0 | steady | 14.5 | 315 | 0 | 2,672 | 25 |
| 10 | rollout | 41.2 | 342 | 0 | 6,473 | 31 |
| 20 | rollout | 24.7 | 369 | 0 | 5,849 | 31 |
| 30 | rollout | 20.2 | 514 | 0 | 3,057 | 32 |
| 40 | rollout | 21.4 | 375 | 0 | 5,221 | 31 |
| 50 | pause | 60.2 | 1,794 | 0 | 7,771 | 29 |
| 60 | pause | 5.3 | 770 | 0 | 3,229 | 20 |
| 70 | pause | 268.3 | 3,752 | 0 | 8,086 | 32 |
| 80 | drain | 2,129.9 | Failed reads | 28 | 41,209 | 32 |
| 90 | drain | 327.7 | Failed reads | 13 | 22,193 | 32 |
| 100 | drain | 75.3 | 1,491 | 0 | 10,073 | 31 |
| 110 | drain | 10.3 | 301 | 0 | 4,984 | 25 |
| 120 | drain | 26.1 | 946 | 0 | 5,119 | 25 |
| 130 | drain | 20.7 | 684 | 0 | 5,308 | 27 |
| 140 | drain | 6.5 | 328 | 0 | 5,008 | 22 |
| 150 | restored | 4.3 | 54 | 0 | 1,594 | 19 |
| 160 | loss | 61.7 | 1,008 | 0 | 7,989 | 21 |
| 170 | loss | 4.9 | 88 | 0 | 1,741 | 13 |
| 180 | loss | 4.7 | 38 | 0 | 1,548 | 15 |

**The rate leaves a third of the cores free only in calm.** The end of the warm-up took 20 cores, without the recorded traffic: the log nodes 9.5, the servers 7.8 and the generators 2. With no request at all it was 15.
So the 1,600 missing partitions don't fit. Creating 400 kept the 18 cores of the servers full for over 20 s, and the rollout filled the machine for 40 s.

**All failures fell into the 40 s in which the cores were full after the paused servers woke.** The drain and the deaths came 10 and 13 s into that. Controllers took living servers for dead in every region, and replicas fell up to 42 s behind.

- The 41 reads were refused as overloaded, between seconds 80 and 100. The record keeps one message for each window, so it can't say whether a server or the client's own window refused each.
- The two stale reads were west's, near second 91, while that region was drained. They lacked writes that were 11 and 12 s old, and reported lags of 16 and 18 s, so Lag was kept. Why no fresher replica answered is not recorded.
- The generators went from 3 cores to 7 meanwhile. Handshakes with the woken servers and with other regions probably took those, but no profile was taken.

In the rollout there were 186,000 connections to servers, of which 49,000 were there before any client. The suspected 60,000 were a third of the truth.

## What is left

- Polls and proofs still name every partition. At 30 replicas a server, handling them was under a tenth of its idle CPU.
- A log node's followers fetch ten times a second while idle, and each fetch visits all their partitions. That is about half of an idle node.
- The log nodes took 10 cores under the drill's load, the servers 8 and the generators 4. The rollout still fills the machine.
