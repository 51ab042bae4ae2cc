# W90: when the log's time steps forward, recent write ids are forgotten

**Found by** a tester, a model, in one run.

**How it showed.** Most regions' clocks were put forward by over 10 minutes, and the log followed 5 minutes later. Of 122 additions that were repeated
with their ids after 16 s, the 6 whose repeats came after that step counted twice.

**Cause.** An id's window goes by append times alone, so that all replicas agree. To them a step looks like a pause in the writes.

## The fix: streams record their steps

Before a partition's first record after a step, its leader appends a heartbeat with the time that was stepped over since the record before. `LogClock`
takes that off what the record adds to each id's age. Nothing is refused or held, and `StrandedIds` is gone with its search and its memory.

| Question | Answer |
|---|---|
| Which leader records it? | Whichever next appends. It compares the last batch's time with all known steps, so it keeps no state, and an election can't lose or double a step |
| Can the time step between that check and the stamp? | No. The appending thread sees one instant throughout, and a step is published before it is taken. So the round of warning has gone too |
| Do replicas that began at a trim mark agree? | An age depends only on the records from the id on, and never falls. The first idea, to subtract the step from all earlier ids, revived old ones when a waking leader had stamped records early |
| Does a trim keep enough? | A cut reaches back over the steps in its window. Log nodes therefore keep their steps for good, merging the oldest beyond 64. If no node answers, the cut keeps all |
| What of the loaders' waits, which a longer memory would have defeated? | They have gone, with ids on feeds that put or delete |
| Can a writer forge one? | Log nodes refuse it from users, and replicas honour only its exact bytes |

**Cost.** For 10 minutes after a step, each append reads the header of the batch before it. That was not timed. A step of one suspended node can lengthen the ids' memory
in a partition that had no record meanwhile, which is harmless.

**Limits.** A step of under half a second shortens the window.
One that a log node met before it had any control state was lost too, until [W120](W120-unmeasured-outage-ages-ids.md).

**Test.** `StreamModelTest.stepsOfTheLogsTimeChangeNoAnswer` runs two replicas through steps, crashes and trims against a model that knows only the true time.
`LogClockTest`, `TimedAppendsTest`, `ClockStepsTest` and three cases of `TimekeepingTest` cover the parts.

**Rerun.** On a local cluster whose log nodes' clocks went forward an hour, 60 additions were each repeated after 16 s, across the step. Each counted once, and all replicas
agreed. One request was refused for its [deadline](O18-admitted-limits.md), and saved at the next try. That is one run.

## During an upgrade from 0.3.0

Steps were recorded only from control format 4 on, for the sake of 0.3.0's servers. Those can't run beside this release, so a leader now records a step in any format, and no longer waits
for a control state to do so. `TimedAppendsTest` had a case that demanded the omission, and one for that wait. Both went, since the class no longer sees the state. `StoredReleasesIT` starts old data after such a step.

## On an existing Kafka

An earlier verdict was that no fix is possible, since the stamps can't tell a step from a pause. A reviewer, a model, answered that an id may be kept too long, so both can count as no time.

Leaders there append a heartbeat each second anyway, so a long gap is a step or an outage. From format 5 on those heartbeats say `steady`, and for a minute after one, `LogClock` skips any gap of over 20 s.

| Question | Answer |
|---|---|
| Why not simply skip every gap? | A replica that is rebuilt after the upgrade would then judge old repeats otherwise than its peers did |
| Why only for a minute? | A replica that begins at a trim mark can't know of an earlier heartbeat. It now differs only on ids of its first minute, which have expired by the cut |
| Does a trim keep enough? | `StreamGaps` asks for the first record of each 10 s before the cut. A partition with under 680 s free of gaps is not trimmed by that push |
| What if every record follows a gap? | Only the last 64 gaps are skipped, so memory is bounded |

**Cost.** On an existing Kafka only: 3 bytes in each heartbeat, 16 in each chunk, and 72 searches by time at the start of a push of a dataset that takes ids. Those were not timed on a large dataset.
A push within 12 minutes of an outage leaves the trim, and so a purge, to the next one.

**Tests.** Three cases of `LogClockTest`, `CutsTest.onAnExistingKafkaTheIdsFromBeforeAGapAreKeptUntilItsRecordsHaveOutlastedThem`, and `ExistingKafkaIT`. The random one found that a first bound on the gaps revived ids.

**Rerun.** `trials/stepped-kafka.py` puts a stock broker's clock forward an hour, and repeats 30 additions. All 30 counted twice before the fix, and none after it, in one run each.

**Still open.** A step of up to 20 s shortens the window by its size. Any threshold leaves such a rest, since below it a step looks like the time between two heartbeats.
A step is also missed if no server has led the partition for a minute of writes. `LogClockTest` has an expected failure for each.

## The first fix, in release 0.3.0

The replicas' rule stays, so they agree wherever they began, in any release. The log keeps out the records on which that rule would be wrong.
A node reports a step a round before it takes it, and holds writes with ids meanwhile. All nodes then carry the step in their reports and files for 10 minutes.
A leader reads the ids from before it out of its own copy, and refuses a batch with one that replicas have forgotten. That also covers a wrong guess that is put right,
and the few records that a suspended leader stamps as it wakes.

| Option | Why not |
|---|---|
| The log catches up at one and a half times its speed | Tried. The window then still shrinks to under 7 minutes, and an hour takes two to make up, in which cuts by time are refused. Two cases of `TimekeepingTest` fail, as a suspended machine and a wrong guess need the step |
| Records carry the steps, and the window leaves them out | It would refuse nothing. It needs a new stream format, a rule for replicas that begin at a trim mark, and cuts that keep the stream by it. Not built then |
| The log refuses all ids for 10 minutes after a step | That stops all ingestion, even for a step of a second. It is what a partition falls back on |
| Replicas count no gap between records as more than some seconds | Ids would outlast an outage, and a replay that has waited for them to be forgotten would lose rows. Not built |
| The leader saves such a repeat as one that doesn't count | The same loss, if a loader's wait spans the step. A refusal drops nothing. Tried later: see below |

**Cost.** Such a repeat is refused, not acknowledged, and so are its neighbours in the producer's batch. One that is tried until the 10 minutes are over then counts, as
any repeat does that late. After a step, each leader reads 10 minutes of its partitions that get ids, and those writes wait for it; that was not timed on a large log. At 150,000 writes a second all leaders
together hold 720 MB. A step comes a round later. `ClockReport` has two new fields.

**Limits.** An existing Kafka and a log node of 0.2.0 refuse nothing. Clocks that are ahead when all machines restart look like an outage, as in
[O6](O6-clocks-wrong-at-a-restart.md). By the code, a node that hears no majority of clocks steps late, and others learn only then that its stamps were early.

**Test.** `TimekeepingTest.clocksThatArePutForwardEndNoIdsWindowEarly`, `norDoesASecondStep` and `norDoesAMachineThatLeadsAsItWakes`, which fail if steps aren't
recorded, and `StrandedIdsTest`. The first used to ask that the time not step, and now asks what becomes of the repeat.

**Rerun.** On a local cluster whose three log nodes' clocks went forward an hour, 315 additions were each repeated after 16 s, and each counted once in all regions. 34 repeats were refused,
10 of those as unknown since the producer had tried them again. No first write was refused, and the slowest write took 0.7 s. Without the fix, 23 of 262 counted twice. That is one run of each.

### What stayed open

A tester, a model, showed that a refusal only puts the double count off for a caller who keeps trying. `ingest --id` stood
still for the 10 minutes in both of two runs, and then counted the duplicate twice in one. Refusing for as long as an id is repeated would stop that feed for good. It would have to learn which
writes of a batch are the repeats, and Kafka's answer is for the whole batch. That was not built, and a feed that then dropped its repeats would lose rows as below.

**Tried, and not kept.** The leader rewrote the batch, and gave each stranded repeat a window that admits nothing. Nobody is then refused, and nothing is tried again.
It ran on Kafka's own files, with the replicas' rule applied to what was saved, and not on a cluster.

| After the step | What counts |
|---|---|
| A repeat of a stranded write | Nothing, which is right |
| A replay of one key's older write, and then of its stranded one | The older alone. The key goes back for good, and both writes are acknowledged |

A loader holds such a replay back, but by the log's time, so the step ends its wait. The refusal is all that then keeps the order, and an acknowledged write that is lost
is worse than one that counts twice. Dropping only additions, to keys with no other write since the step, would be safe from this. Each leader would have to track those keys, also across
an election, and the ids' true ages, and all other writes would stay as they are. That was not built.

## Ended in 0.6.0

What was left of it needed an existing Kafka, which is [no longer a log](../only-log-nodes.md).
