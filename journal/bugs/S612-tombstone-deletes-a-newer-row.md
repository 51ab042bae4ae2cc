# S612: a late tombstone deleted another writer's newer row

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** Deletes were sent 10 s late, and another writer had made the rows again meanwhile. All 100 rows were deleted. A first fix missed rows of pushes, patches, forgotten feeds and writers from before the upgrade.

**Cause.** A tombstone's only time is that of its sending. The first fix looked for signs of other writers, and took their absence for none.

**Fix.** The control state now records the opposite: that a topic is an ordered dataset's only writer (`OnlyWriters`). That holds for a feed that begins on an empty dataset in format 5, and ends with a sealed push or patch, another feed, or a plain put or set. It travels in backups. Without it, the feed stops at a tombstone unless `--confirm=tombstone-times` is given. A push also lies beneath tombstones that were saved before it, so the first one over unconfirmed tombstones is refused too.

**Why it stops.** No rule can be right without the user's word. A push brings a row with the time T, and a tombstone is sent after T. If its delete came before T the row must stay, and otherwise it must go. The push and the topic have the same bytes in both cases.

| Option | Why not |
|---|---|
| Stop at every ordered tombstone | A topic that is a dataset's only writer is ordinary use, and Kafka's order decides there |
| Read the row first, and stop only if it is recent and not the topic's | The push with that row is usually served after the tombstone was saved |
| Spare pushed rows in the fold | That loses the deletes that really came after them |
| Date the tombstone by its neighbours' order column | A dataset has that column because its messages come out of order |

**Limits.** A client of 0.4.0 tells the controllers nothing before it writes to a stream that is open already. So the servers report its first put or set (`SilentWriters`, tested by `SilentWritersTest`). That takes a second or two. So before each batch with unconfirmed tombstones, the feed appends a record to their partitions, and waits for a replica that has read up to it and met no other writer (`OtherWriters`).

**Cost.** Every ordered dataset with tombstones needs the confirmation if it has pushes, or was fed before the upgrade. While a topic is the only writer, its first tombstone and any other writer's first put or set need the controllers. Feeds have two new fields in format 5. Each batch with unconfirmed tombstones takes one more append and a round trip to all replicas, and waits up to 5 s for a silent one.

**Test.** `LateTombstonesIT`, whose four cases of the bug failed before the fix, `OnlyWritersTest` and `MergingFeedsIT.aLateTombstoneDeletesNoRowOfAnotherWriterUnasked`.

`LateTombstonesIT.aTombstoneJustAfterAPutOfTheLastReleaseStopsARunningFeed` tests the seconds after a put of 0.4.0.

**What stayed open in 0.5.0.** The very first put of another writer, of any release, can still land between that check and the tombstone's append. It is lost only if its row is also older than the tombstone's timestamp.
Holding the put off at the log's leader would not help, since the tombstone is already on its way. Only the fold can tell.

**The attempt.** In `trials/S612-guard-in-the-fold.patch` the feed arms a mark in the partition, another writer's put or set trips it, and a tombstone counts only while it is armed.
With it the expected failure passed once it sent such a tombstone, and so did the two cases of `LateTombstonesIT` that were run. So a fix is possible. The patch was not taken, for reasons that were read in the code:

- Every put and set of every ordered dataset must load the marks first. A new leader of a stream without them reads its whole store for that, which was not measured. Asking first whether the dataset has feeds would let replicas differ.
- `tarn explain` and the list of lost writes replay marks on their own, and would show the tombstone as counted.
- Two groups that read one topic trip each other's guards, and would wait for ever.
- Of the oracle's schedules only one test had finished when the time ran out. It passed.

## The cure in 0.6.0

The inference is deleted, and the race with it. `ingest` stops at every tombstone of an ordered dataset unless `--tombstones` says what it means (`../tombstones.md`).

**Test.** `LateTombstonesIT` and `MisreadMessagesTest.anOrderedDatasetTakesATombstoneOnlyAsTheUserSays`.
