# S24: writes were saved after a delete had succeeded

**Found by** a tester, a model.

**How it showed.** With the syncs of Kafka's metadata hung, `dataset delete` succeeded, and a gateway that had been paused
then reported writes as saved.

**Cause.** The controller swallowed the failure to delete the stream's topic. A resend didn't try at all, as it looked the
dataset up by name.

**Fix.** The command ends as `OUTCOME_UNKNOWN` until the log has confirmed the deletion, and each resend tries again by the id.

**Cost.** A delete doesn't succeed while Kafka's quorum is away.

**Test.** `JanitorTest.aDeleteIsNotDoneWhileTheStreamCanStillSave`, which failed before.
