# S612: a late tombstone deleted another writer's newer row

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** Deletes were sent 10 s late, and another writer had made the rows again meanwhile. All 100 rows were deleted.

**Cause.** A tombstone's only time is that of its sending.

**Fix.** The feed stops at a tombstone if the ordered dataset has another writer, unless `--confirm=tombstone-times` is given. Another writer is a feed of another source, or a put or set without a mark. From format 5 on, a client records the first such write in the control state (`takes_plain_rows`) before it sends it.

| Option | Why not |
|---|---|
| Stop at every ordered tombstone | A topic that is a dataset's only writer is ordinary use, and Kafka's order decides there |
| Read the row first | It needs the read right, and races with the other writer |
| Spare other writers' rows in the fold | That loses the deletes that really came after them |

**Still open.** A push brings a row with the time T, and a tombstone is sent after T. If its delete came before T the row must stay, and otherwise it must go. The push and the topic are the same in both cases, so only `--delete-if` can tell. If the topic also gets the new row, that put heals it.
The feed could stop there too, by counting a push as another writer. That was declined, since every ordered dataset with pushes and tombstones would need the confirmation. `MisreadMessagesTest.theSameHoldsOverAPush` is expected to fail.

**Limits.** Writes from before format 5, and those of clients of 0.4.0, are noticed only if the dataset had no feed then, since such clients ask the controllers only to open the stream. A forgotten feed no longer counts as a writer.

**Cost.** The first plain put or set of an ordered dataset needs the controllers, also once after the upgrade. One such write makes the feed ask for the confirmation from then on. The control state has a new field in format 5.

**Test.** `MergingFeedsIT.aLateTombstoneDeletesNoRowOfAnotherWriterUnasked` and `MisreadMessagesTest.amongOtherWritersATombstoneGoesByItsTimestampOnlyIfTheUserVouchesForThat`. Each failed with the fix taken out.
