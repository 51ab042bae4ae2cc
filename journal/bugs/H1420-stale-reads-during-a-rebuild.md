# H1420: reads lagged by over 10 s while replicas moved on full cores (open)

**Found by** [the last check](../last-check-0.5.0.md), which a model made.

**How it showed.** A region was drained and rebuilt, and one server of another was drained. The three servers that took on its replicas lagged by up to 27 s. Every answer reported its lag truly.

    lab/check/run regions --seed 55104 --minutes 1.9 --rest 5 --faults drain --no-wipe --rate .7     # on five cores

**Cause.** Each lagging replica logged where its time went, beside each thread's CPU time. The log was sound: its proofs were about 1 s old. But storing a chunk of a few KB took 1 to 2.5 s, because the two live
threads got under two fifths of a server's quarter of a core. A leader's lag holds two such steps, and a follower's two more. Four things made that worse.

1. Threads for copies and upkeep took up to a quarter of the server's CPU, mostly for deltas and checks of new replicas. Budgets count bytes, and those jobs have few.
2. A server whose own leaders were slow took the log for stalled. Its followers then stayed with leaders that were 8 s behind.
3. A follower counted its own time for storing a chunk against its leader, and left a fresh one.
4. A serving replica that copied from a peer did so on spare threads. That can't show without ranked threads, and was found by reading.

**Fix.** Lag alone doesn't say whose fault it is, so a replica now notes when it has records in reach that it hasn't stored (`Backlog`). One that lags and has had some for most of the last seconds is *held up*. That one fact
cuts the budgets, rests the spare threads, keeps the replica with its source, and no longer counts as a stall of the log. A follower judges its leader by the leader's own figure. A serving replica uses only live threads.
[The entry on rebuilds](../rebuilds.md#the-live-stream-first) has the runs.

**Tests.** `LiveFirstTest`, and `HeavyBugsIT.readsStayFreshWhileADrainedRegionIsRebuilt`, which CI skips. Its command ran once after the fix, at `--rate .62` on five cores that other tests shared, with a load average of 309.
Fresh held in all 153,785 steady reads, so its assertions passed. But single replicas of healthy regions still lagged by up to 13.2 s for some seconds, and clients read others. One read and three writes ended late.

Most of those replicas had left a stale leader to copy from a peer that was itself 4 to 7 s behind. The guess was that this was the cause, and a patch sent them to the log.

## The second look

That patch did not cure it: with it the lag reached 12.6, 9.8 and 14.6 s in three runs. So each lagging replica logged its state every second, and all servers were profiled in spans of 5 s. That showed two causes.

1. **A retired base stopped the stream.** A base was closed by one job on the spare threads, and its version's deltas were taken off the stream by another. In between, each chunk failed with "The version's files are closed",
   if folding it needed a pushed row, as every write of an ordered dataset does. The replica blamed its source and tried the next. That gap is usually a millisecond, but spare threads rest on full cores,
   so the first fix made it up to 10 s. A base now waits for its deltas to go (`RetiredVersionTest`).
2. **Followers took on their leader's work when they could least afford it.** Checking and encoding the log's records took ten times the samples of storing a leader's chunks, folds aside. Once all servers were short of CPU, leaders passed 2.5 s and both followers
   turned to the log. A held-up reader of the log never looked for a leader again. All replicas past 9 s in that run were such followers. Now a server that holds any stream up waits longer for a poll, stays up to 5 s with a leader that still moves,
   and goes back to a fresh one (`LiveFirstTest`).

| The command above with `--minutes 1.5 --rate .625`, one run each | Highest lag in the regions that were not drained, s |
|---|--:|
| Before | 9.2 |
| No stale donors | 12.6; 9.8; 14.6 under the profiler |
| And the second cure | 8.4 by that cause, and 10.2 by the first |

The first three figures come from metrics, read every 2.5 s, and the others from the replicas' own lines, which miss less.
Detaching the deltas at once, on the loop, was rejected: a read that had already taken the old version could see a position without its fold.
The rule about donors was kept, since it is shorter than the one that it replaced, but no run shows a gain from it.

`HeavyBugsIT`'s case then ran unchanged, with both cures, once on each size of machine.

| Cores | Fresh | Recovery, which it doesn't assert |
|---|---|---|
| Eight, for which it is written | **Held** in 44,177 steady reads, so it passed | Broken once. After the last fault, `budget`, one server of east wasn't whole within 180 s. Single replicas lagged by up to 16.7 s meanwhile |
| Five, an overload by 1.6 times | **Broken** by 624 values in 32,729 steady reads, all during the drain, with lags up to 33 s | Broken once |

**It stays open,** as a race, since full cores can still break Fresh.
A server then has a fifth of a core, and its stream's threads get about a third of that. The rest goes to reads, the loop and the compiler, since threads aren't ranked in a crowded cluster.
The server that didn't recover is not explained, as the test deletes its logs. Its cores stayed full, and its serving replicas mostly lagged by 2 to 4 s. It had been away for over 30 s, so its replicas had gone to others.
My best guess is that it was still getting them back: a strained server is given one at a time, and isn't whole while one is on its way. The last check's slowest recovery took 111 s. Or its spare threads rested so much that it never had the newest version of all.
By reading, the budgets' quicker growth can't cause it, since it applies only while nothing suffers. The patience with slow leaders could keep a new replica from catching up, but in the servers' simulated rig one served within 1.6 s for every delay tried, with and without that patience.
No run of the earlier build shows whether this is new. Next, run `lab/check/run regions --faults budget --keep` on full cores, and watch that server's `tarn_server_replicas`. If it keeps rising, the first guess is right.
A base that is found damaged is still closed at once, and can stop its stream in the same way until a spare thread runs.

## The third look

[The order of work](../order-of-work.md) replaced the spare threads' rests, and keeps a rebuild off the live threads. A damaged base's deltas are now detached at once too. `HeavyBugsIT`'s case was not run, for lack of cores.
Ranked servers with an eighth of a core still lagged by 13.7 s in a drain, so it stays open.
