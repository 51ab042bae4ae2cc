# Simulating the real code

## The problem

Tests on real processes reach a few faults a minute, and can't repeat a failure. The bugs of similar systems lie in
rare orders of events: a role that changes in the middle of a copy, or a position saved apart from its data. Each
module's own tests used fakes for its neighbours, so nothing ran the controller, servers and clients together in bulk.

## Options

| Option | For | Against |
|---|---|---|
| A model of the protocol | Fast. One with nearly Tarn's rules had passed 12,600 schedules | None of the bugs below is in those rules |
| Real processes only | Has Kafka, threads and sockets | Slow, and no run repeats. Kept, as `tarn chaos` |
| Real code on a store in memory | No system calls | A second store to keep true. Two of the bugs below need real compaction and recovery |
| **Real code on real files** | Tests what ships | Files, mappings and the handshake that closes a shared arena took about half of the time in a profile |

A crash copies the server's directory for its next life, and then closes the old life on the old files, cut off from
everyone. So the next life sees the files as they were between two tasks, and no mapping leaks.

Closing a shared arena involves every thread of the JVM. On a busy machine, 2,000 schedules took 421 s on 32 threads,
and 278 s on two. So a simulation's mappings use confined arenas.

The promises are judged by the same history checker as runs on real processes. The simulation adds one oracle, which
replays the log: it knows when each write was saved, and what a key reads as at each position.

## Bugs that it found

Each has a case in `KnownBugsTest`, which was seen to fail with the fix taken out.

| Bug | How it showed | Fix |
|---|---|---|
| A copy ended once the replica was fresh, though it still lacked the successors of compacted entries. A partial update then blocked the log reader, and under steady writes each new copy ended the same way | A whole region stayed unready after healing; 1 schedule in 500 | A copy goes on until it is complete |
| When all replicas had lost the end of a compacted store, each discarded its own after 10 s, and copied the same gap from a peer | Replicas discarded every 10 s, and none served; 2 in 3,000 | Nobody copies from, or follows, an incomplete replica |
| A later push was aborted as overtaken by an earlier one, whose controller's clock was ahead | The push after healing failed; 1 in about 3,900 | "Now" is never before a running push's as-of time |
| A follower of the control state asked every stale peer, half a second each, before a controller again | Seen in a trace: 12 servers took 6 s to report. It grows with the cluster | It keeps probing the first sources |

A profile also showed each server syncing its saved control state on every progress record. It now saves at most twice
a second.

## Expiry depended on records below the trim mark

Writes first expired by the highest append time that a replica had applied. One that is rebuilt from a trimmed log has not
seen the records below the trim mark. If one of those came from a broker whose clock was ahead by more than the time to
live, it kept writes that the others had expired. A script showed it with a step of 20 s and a time to live of 3 s. For a
while this was written up as a limit and the schedules' skew was narrowed, though Converged may not depend on a clock.

| Option | Against |
|---|---|
| The last record's time | Brings expired keys back |
| The clock in heartbeats | Only narrows the window |
| The clock with the trim mark | A cut lies in the past, and after compaction nobody knows the clock there. One wrong clock would still expire all new writes until time caught up |
| **The highest time from the write on** | Each chunk lists the backward steps that time has yet to pass, at 16 bytes each |

## Unknown schemas caused takeovers

A record that names an unknown schema waits until the control state is newer than the record. The leader dated a batch when
it read it, and read the next only after that wait, so waits added up: ten such records took over 2.5 s, the next in line
took over, and both counted them. Reading ahead during a wait fixed that case. With ten bad records a second, one seed in
five still had a takeover, so a waiting leader now also asks for the control state instead of sitting out the long poll.

## Planted bugs

Each was one edit to the real code, run against random schedules from seed 1.

| Planted | Caught by | Schedules |
|---|---|---|
| A server ignores the session's positions | Forward, against the log | 1 |
| A partial update from below the cut is applied | The value, against the log | 1 |
| Freshness is taken before its position is reached | True lag | 3 |
| A store applies a chunk that doesn't continue its position | A stray exception | 6 |
| The client ignores the session's version floor | Forward, in the history checker | 7 |
| The stream is trimmed past the previous version's cut | Recovery | 27 |
| A reply for one version is taken for another | The value, against the log | 245 |
| A heartbeat counts from its acknowledgement, not its sending | True lag | 361 |
| A replica answers in the middle of a copy | At first nothing, in 600. Then the value, and a named case | 37 |
| A replica answers below an earlier version's cut | At first nothing, in 600. Then a named case | None of 500 |

The last two led to a wrong guess being dropped: that clients' reads are enough. Clients avoid a replica that lags, which
is just the one that would answer wrongly. The simulation now also reads single replicas, with a session's position.

## Other systems' bugs

| Theirs | Case |
|---|---|
| A position or dedup state saved ahead of the data; a duplicate republished | `aLeaderCrashesBetweenAnyTwoSteps…`, `updatesFlowWithinThreeSeconds…` |
| A first-time leader drops its first record; the role changes mid-record or mid-copy | `theSuccessorPausesAtAnyStep…`, `rolesChangeInTheMiddleOfAPeerCopy` |
| A version number before its routing; a version deleted under a slow reader | `aClientHearsOfVersionsFromRepliesAlone…` |
| A push hangs on a controller's failover, or on failures that move | `theControllersFailOver…`, `failuresThatMove…` |
| Ready before caught up; a silent leader keeps followers unready | `aRestartedReplicaRefuses…`, `aSilentLeader…` |
| The source changes during a copy; a copy restarts for ever under writes | `aRebuildEndsWhileItsSource…` |
| A spent retry budget leaves futures hanging | `everyRequestEnds…` |
| An empty partition is an error; one of several rows silently wins | `anEmptyPartition…`, `aKeyThatIsPushedTwice…` |

Those about speed, memory, compression and the encoding of keys can't show here.

## A seed that didn't repeat

One seed gave another run 5 times in 223 under frequent collections. A loading base keeps its last blocks by weak references,
so the collector decided whether a follower got a block from memory or from a file with a flipped byte. Blocks under 16 KiB, as
all simulated ones are, are now always read back, and 281 runs in a row agreed.
