# H80: two `ingest --once` of one group waited for each other

**Found by** a tester, a model, who attacked the fix of [W75](W75-once-skips-partitions.md).

**How it showed.** A topic ended with an aborted transaction. All messages were saved, and both processes still ran 90 s later.

**Cause.** That fix waits for the others' committed offsets. A position that had moved only over aborted messages was committed only
when it also moved the time of catching up, which `--once` may never do.

**Fix.** Any position that has moved is committed. That costs at most one commit for each poll that skips something.

**Test.** `TopicFeedTest.commitsPastAnAbortedTransactionAtTheEndAsOtherMembersWaitForThat`, which failed before.

**Rerun.** The script, which rests on a race, passed with both delays that had shown it.
