# S1680: a log leader forgot a copy that it had asked to add, and that copy was elected without saved records

**Found by** the [run of 3 × 1,500 servers](../where-the-time-goes.md), with no node killed. Release 0.5.0 has the same code.

**How it showed.** A push never ended. On six of its 7,500 partitions both followers logged "its leader lacks the saved records from offset 7 to 8", and stopped following.
Kafka's metadata had the same steps for all six. The slow copy left the in-sync set at second 88.5, came back at 88.9, and was handed the lead 0.6 or 1.7 s later.

The disk guard kept the records on both followers, and the partition saved nothing more. So no saved record was erased, but the leader didn't have it, and a stream would have been hit in the same way.

**Cause.** It lies in Kafka 4.4's `Partition`. A leader hears of each of its own changes twice, first in the controller's answer and then in the metadata.

1. The answer says that the copy is out. The copy fetches up to the saved end, so the leader asks to add it, and waits for it from then on.
2. The metadata of the first change arrives. `makeLeader` accepts an equal partition epoch, and replaces the state, the pending request included.
3. The controller adds the copy. The leader ignores that answer, and saves without the copy until the next metadata comes. Kafka would wait for a copy that has been at the log's end in the last 5 s, but this one was dropped since it had not.
4. An election in that gap picks the copy. The supervisor hands leaders back as soon as they are in sync, which made that likely.

The logs don't show step 2, since Kafka prints it only as information. It is inferred from the source and the timing, and the test shows that these steps do save without the copy.

**Fix.** Only a later partition epoch settles a request, so metadata of the same epoch leaves it pending.

**Test.** `GuardedPartitionTest.nothingIsSavedWithoutACopyThatTheControllerMayHaveAdded` drives Kafka's real class. It failed before the fix.

**Not shown, and not fixed.** Kafka also forgets a request that the controller refuses because the copy is fenced. If that was a second attempt, the first could in theory still arrive, once the copy is unfenced and before anything else changes the partition.
