# W56: after the log had lost its end, a session read its own new write as absent

**Found by** a tester, a model, who restored all log disks from a snapshot while writers kept trying.

**How it showed.** A few writes were acknowledged before the replicas' halt was reported. Their sessions read them as absent until `accept-loss`.

**Cause.** Such a write took an offset of the lost history. A halted replica was past that offset, and so took the write for applied.

**Fix.** The log holds a stream back after a possible loss, until all its replicas have answered ([O4](O4-answers-without-lost-records.md)). `accept-loss` pads it
past the halted ones. A replica that was away then may still be further, so it serves no session from when it hears of the acceptance until it has matched the log.

**Wrong guesses.** At first the log nodes asked the servers only after an override. But disks that are all rolled back together agree with each other, and need none.
They then refused writes below the furthest replica that answered. That missed a server that was down, and ended when one fell silent.

**Cost.** That of O4. After an acceptance, sessions' reads are retried for the moment that each replica takes to check.

**Test.** `LossFenceTest`, and `LostRecordsTest.aStoreFromBeforeAnAcceptedLossServesNoSessionUntilItHasMatchedTheLog`, which failed before the fix.

## A server that had not heard of the acceptance

**How it showed.** The only server with the lost records was paused through `accept-loss`, and woke while the controllers and the other servers
were paused. It gave a lost value to a session that had since overwritten it, also to one whose gateway had slept with it.

**Cause.** No padding can pass a position that nobody knows, so that server took the session's position for one of its own history.

**Fix.** An acceptance makes a new version, and a server that lacks a session's version already refuses it. Each way to a later position leads to that version:

| A session | How |
|---|---|
| Reads | A replica waits at the acceptance's heartbeat until it has heard of it. Its followers and embedded readers already need the same count of losses |
| Writes | The write raises its version floor. Where no replica has halted, the acceptance is now recorded 2.5 s before the log goes on, so a control state of that age shows it |
| Writes by an older state | A heartbeat with the writer's count of losses follows. The log refuses one that is behind, and the write's outcome is then unknown |
| Hits a `ReadCache` | Entries are by version. After a loss, one counts only for the position that its replica was asked for, as that may not have matched the log yet |

**Options.** A count of losses in tokens would be refused by earlier clients, and would have to be in requests and caches too. It leaves the stale
writer as it is. A jump of the offsets would need no client's help, but every check of the log takes a gap for damage.

**Limits.** It needs format 3 and an upgraded writer, though the reader and the stale server may be older. An existing Kafka lets a stale writer pass ([O5](O5-existing-kafka.md)).

**Cost.** `accept-loss` is refused during a canary, which has the next number. Without a halted replica it takes 2.5 s longer, in which sessions' reads
wait. Clients fetch their cached values again. While the controllers are down, a session's write takes 10 ms and one append more. Log nodes look
through the batches of a dataset that has had a loss. None of that was timed. The dataset and the heartbeat each have a new field.

**Test.** `AcceptedLossTest.aServerThatHasNotHeardOfAnAcceptedLossServesNoLaterSession`, in place of the expected failure, and cases in `LostRecordsTest`,
`ReleasesTest`, `LostOffsetsTest`, `WriteTest` and `ReadCacheTest`. All failed before. The run above now ends in `SESSION_AHEAD`, with and without halted replicas.

## The order of an acceptance's records

**How it showed.** Read in the code. With halted replicas, the acceptance's heartbeat came only before its control record. A replica waits there until its
state is current, which it could be before the record existed. It would then apply later writes under the old version. And a command that
was sent again wrote a count of losses that was one too high, which only made replicas wait for a current state.

**Fix.** A heartbeat now follows the record in every case, and the count is what the fold makes of the command.

**A controller that dies in between.** Writers were let in once the halted replicas had heard and reported, which could be before the resent command's heartbeat.
From format 4 on the acceptance leaves a mark in the control state, under which writers are refused, until a controller records that heartbeat. The janitor does
so if the command's controller doesn't. Replicas could instead wait at the first heartbeat until the acceptance is recorded, but one that is then refused would stop them for good.
`LostRecordsCommandsTest.writersWaitForThatHeartbeatIfItsControllerDies` failed before.

**Test.** `LostRecordsCommandsTest.aHeartbeatFollowsTheRecordOfAnAcceptance` and `anAcceptanceThatIsSentAgainCountsOnce`, which failed before.

## A log leader that had not heard either

**How it showed.** On real processes. A gateway and the server with the lost records were paused through `accept-loss`. The log then restarted with no
controller or other server up. The gateway woke and wrote 11 in a session. With the log paused, the server woke and gave that session 10.

**Cause.** The log answered a stale writer from its own control state, which starts empty.

**Fix.** Leaders and followers note each acceptance's heartbeat in their stamp before they append it, and answer by the higher of the two counts. A node takes its
peers' notes when it starts, as its copy may begin after a trim or come from their files. A user's batch may have no such heartbeat, even among others.

**Wrong guess.** The first script had the stale server up as the log restarted. The log then finds it ahead and holds the stream back, so that was safe already.

**Cost.** Each batch's first record is looked at, and parsed if it has at most 32 bytes. That was not timed. The stamp and `DiskReport` have a new field, which earlier
releases ignore. If an `accept-loss` fails after its heartbeat and is never repeated, the note stays too high until the next one. A session's write to that dataset then has
an unknown outcome whenever its writer's control state is old.

**Test.** `LostOffsetsTest.alsoByANodeThatHasOnlyCopiedTheAcceptance`, and a case in `UserAppendsTest`. Both fail without the change. Only the run above covers the calls from Kafka's replication.

**Rerun.** All three stamps had the note, and the write's outcome was unknown. Once the gateway had heard, its writes were saved with the controllers down.
With one log node emptied at the restart, the log waited for the servers, so no run shows a node taking its peers' notes.

## What stays open

A writer of an earlier release that has missed the acceptance gives its session the old version and a position of the new history, and asks
nobody. A server that has the lost records, and hears of nobody, then answers from those.

**Why that server can't tell.** It gets the same request, in the same state, if nothing was ever lost, it is merely cut off, and the session's write
is one that it has. There it is promised to answer: a region that is cut off, or whose log is down, serves the sessions whose writes it has. An
earlier release's write and token carry nothing more, and the log can't tell its writes from an informed writer's.

**Tried.** A lease: a replica that lags by over 10 s refuses every key with a session's position. The test below then passed, as did the rest of `AcceptedLossTest` and `ScenarioTest`.
But it is the refusal of the other case too. Ten seconds into any cut or outage of the log it would fail those sessions, and each Redis connection is one. An acceptance would also
have to wait the lease out. That cost follows from the rule, and was not measured. It is worse than the bug, so the change was dropped.

**Test.** `AcceptedLossTest.norOneWhoseWriterHasNotHeardEither` is expected to fail. It reads 10 after the session has written 11.

## The refusal

Writers from before 0.3.0 are now [refused](../old-programs.md), and stop writing once they reach an upgraded server or controller. One that never has can't be told from a writer of 0.3.0,
which the manual says. The expected failure is gone, since its writer only stood for an old one. `OldProgramsTest` has the refusal.

## An acceptance that fails halfway

The record now comes before any heartbeat, and the janitor finishes it, so no note stays too high. `LostRecordsCommandsTest.writersWaitForThatHeartbeatIfItsControllerDies` shows that.
