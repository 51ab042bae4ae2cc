# H1420: reads lagged by over 10 s while replicas moved on full cores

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

**What is left.** Most of those replicas had left a stale leader to copy from a peer that was itself 4 to 7 s behind, and that took up to 3 s to answer. [`no-stale-donor.patch`](../trials/no-stale-donor.patch) sends them to the log.
It compiles, and has not been run. Try it in the simulation and then in this command.
