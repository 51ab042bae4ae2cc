# S39: after the log had lost its end, an older gateway acknowledged writes that stayed absent

**Found by** a tester, a model, who restored all log disks from a snapshot that was older than a push.

**How it showed.** Until the replicas had halted, a gateway of 0.2.0 acknowledged writes. After `accept-loss` they were absent for good.

**Cause.** They took offsets below the version's cut. Only the new client checked for that ([S11](S11-loss-below-a-cut.md)).

**Fix.** The leader itself takes only heartbeats below the highest cut in the control state (`LostOffsets`), whoever sends them. The client keeps its check
for an existing Kafka.

A sealed push's position counted as its pusher gave it, so a writer could hold its own dataset's writes. A controller now refuses a position that the
stream has not reached. It appends a heartbeat only where the brokers' answer is too low. The rule also misled a deposed leader ([H73](H73-deposed-leader-claims-a-loss.md)).

**Cost.** One lookup for each batch, and one question to the log for each seal with positions. Neither was timed.

**Test.** `LostOffsetsTest.onlyHeartbeatsGoBelowACut`, and `ReleasesTest.aPushCantBeSealedWithAPositionThatTheStreamHasNotReached`, which fail without their rules.
The tester's script lost none of the writes in two runs.
