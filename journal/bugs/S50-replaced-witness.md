# S50: the log stopped waiting for a server once that was replaced, and the last copy was deleted

**Found by** a tester, a model.

**How it showed.** As [O4](O4-answers-without-lost-records.md), in a region with a spare server. A minute after the only server with the
lost write had stopped, the stream went on without `accept-loss`. Fresh reads lacked the write, and that server deleted it when it returned.

**Cause.** The log waits for the replicas that are placed now. A successor served once it equalled a stale peer, and the controller then
dropped the replica that it replaced.

**Fix.** A replica is replaced only by one that lags by under 10 s. None does while the log holds its stream back.

**Options.** The log nodes could remember the placement at the loss. They would forget it at a restart, and the server would still delete its files.

**Cost.** A move doesn't end while its partition's log is down, or its new replica lags.

**Test.** `ControllerTest.aDownServersReplicasStayUntilTheirSuccessorsAreFresh`, which failed before. In the tester's script the stream now stays held,
and the write is exported.

## Commands that gave the replica up

**How it showed.** Read in the code. The log waits only for servers that are members and placed. So `server remove`, lowering the replicas
and retiring a region each ended the wait without `accept-loss`. So did the planner, when it cancelled a joining replica.

**Fix.** Such a command first appends a heartbeat to each streamed partition that would lose a replica (`LastCopies`). A held partition takes none, and
the command fails with the log's reason. It fails too while replicas have halted over a loss. The planner may act on a lower count much later, so it
drops no member of a partition, joining or not, until one of them serves and is fresh.

**Options.** Asking the log nodes what they hold fails open: one that is down, or hasn't reviewed its copies yet, names nothing. A rule in the fold can't
know of a hold, and would differ from release 0.2.0's.

**Cost.** These commands take one or two more appends. They are also refused while such a partition saves nothing for 8 s for another reason, or its disk is
full. A server whose replicas have been rebuilt elsewhere has nothing to check, and neither has a dataset whose stream is gone.

**Test.** Four cases of `LostRecordsCommandsTest` and `PlannerTest.noCopyIsGivenUpWhileNoneFollowsTheLog`, which failed before.

**Rerun.** On real processes, with the only server that had a lost write down: its removal was refused with the log's reason, the stream stayed
held, and after `accept-loss` the removal and a write succeeded. The servers that had restarted answered no read during the hold. That is as
[O4](O4-answers-without-lost-records.md) designed it: a replica that starts needs the log or a serving peer to vouch for it.
