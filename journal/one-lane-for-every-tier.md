# One lane for every read that leaves the network thread

## The problem

Only the network thread and the disk had a `Line`. Ranked lists, large reads and reads that had waited for a session had plain queues, and large reads had a second one for their turns.
A plain queue stands at the timeout, so [twice the peak had nothing answered](bugs/H1929-ranked-lists-collapse-in-an-overload.md).

## The design

`AsideReads` has one kind of lane. `Tenants`, which was part of `GetQueue`, gives it a line for each popular prefix, and those take turns. No rule of `Line` has changed. Three things were added around it, and were tried only together:

- **A read leaves its line in time to be answered.** A line drops a get at four fifths of its timeout, which assumes that the answer is quick. So a tenant's usual time is taken off first.
- **Ranking from memory has as many places as there are cores.** Twelve rankings on one core each take twelve times as long, which is a plain queue inside the scheduler.
- **A read keeps its deadline as it changes tiers.** It used to get its whole timeout again.

| Option | Verdict |
|---|---|
| Rank on the network thread, in `GetQueue` | Not built. A turn can't be cut short, so every small read would wait for a whole ranking |
| Run a `GetQueue` on each pool thread | Not built. It shares out one thread's time, and a lane shares places and memory |
| Scale `Line`'s 10 ms to the cost of a read | Not needed. It underrates reads of over 10 ms, so their cutoff rises slowly, and expiry does the rest. Their latency then stands near the timeout |

The bounds of [memory](memory-of-reads.md) are unchanged. A large read now stays in its line until it has a turn.

## Figures

`AsideReadsTest` offers 2 to 10 times the peak in virtual time, with reads of 1 to 300 ms in all four tiers. In its ten cases 97 to 100% of the peak was answered in time, and neither a quiet dataset nor a quiet prefix lost a read.
The lists' figures from real processes are with their bug.

`trials/crowd/overloaded_tier.py` tries the other kinds on real processes, on four cores.

**Large reads are not shown to hold.** The reads had 9 MB each, and signals stopped the servers for three quarters of the time. Of 120 a second, 35 and 75 were answered, against 81 and 48 before. The quiet dataset lost 45 and 14 of 119 reads,
against 6 and 28. So the builds can't be told apart. The lane probably isn't what fills there: a large read gives up its place once its reply is made, and the socket's work comes later, where no line counts it. That was not checked.

**Reads that wait for a session are not shown to hold.** At full speed the servers answered all of 8,000 a second, and hardly any waited. With the servers stopped by signals for three quarters of the time, their stream fell behind.
Then 0 to 260 reads a second were answered, against 0 to 390 before, and the quiet dataset lost most of its reads in both builds. The cause was not found. One suspect is the rig, since each signal wakes every thread, even idle ones, and the listeners got only a third of the servers' time.
The other is `WaitingReads`. Its timers are on the server's loop, which ranks below reads, and it looks at every waiter after each change. That wait has a bound in bytes, and no cutoff.

## Choosing replicas

Calls for changes have [no list of their own](bugs/H1930-changes-wait-out-silent-servers.md) any more. `PartitionScan` still asks every replica first, since an export needs the one that is furthest along.
