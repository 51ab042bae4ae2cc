# S39: after the log had lost its end, an older gateway acknowledged writes that stayed absent

**Found by** a tester, a model, who restored all log disks from a snapshot that was older than a push.

**How it showed.** Until the replicas had halted, a gateway of 0.2.0 acknowledged writes. After `accept-loss` they were absent for good.

**Cause.** They took offsets below the version's cut. Only the new client checked for that ([S11](S11-loss-below-a-cut.md)).

**Fix.** The leader itself takes only heartbeats below the highest cut in the control state (`LostOffsets`), whoever sends them. The client keeps its check
for an existing Kafka.

**Left.** A sealed push's position counts as its pusher gave it, so a writer can hold its own dataset's writes until that push is aborted. That was found by reading.

**Cost.** One lookup for each batch, which was not timed. A leader that was deposed without knowing it may refuse a write at once that would have timed out.

**Test.** `LostOffsetsTest.onlyHeartbeatsGoBelowACut`, which fails without the rule. The tester's script lost none of the writes in two runs.
