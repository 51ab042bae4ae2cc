# S62: under `ingest --id`, a tombstone that is sent again deletes a live key

**Found by** a tester, a model.

**How it showed.** A topic had a tombstone and a row, and then the producer's repeat of both. All 100 keys were absent. So they were after a move to a mirror of the topic.

**Cause.** A tombstone has no column for an id, so it is named by its place in the topic. The second one counts, and the row after it is a repeat.

**Why no answer is always right.** A key gets a tombstone, row B, a tombstone, and B again. If the last two are a repeat, it must end with B. If the second tombstone is new and only B is a late
duplicate, it must end absent, as [W19](W19-tombstone-forgets-ids.md) demands. A producer that sends its messages again gives them new timestamps, so the two topics are the same in every byte.

**Options.** None was built.

| Option | Why not |
|---|---|
| Name a tombstone by its key and timestamp | It would mend mirrors, which keep timestamps. But a key's second delete with the same timestamp would be lost, with no repeat in the topic at all |
| Let a repeated row count after a tombstone | That is W19 again |
| Stop at any tombstone under `--id` | Feeds that follow the manual of 0.2.0, and repeat no tombstone, would stop |
| Stop only at that pattern | The second tombstone is saved before the row shows it, and the feed would have to remember ids across restarts and members |

A row for `--delete-if` has an id of its own, and is exact.

**Test.** `TopicFeedTest.aTombstoneThatIsSentAgainWithTheRowAfterItLeavesThatRow` is expected to fail.

## Ended by a refusal

The third option was taken after all: under `--id` the feed stops at any tombstone, in ordered datasets too. See [S54](S54-replays-that-pass-unseen.md). The expected failure became
`TopicFeedTest.aTombstoneAmongRowsWithIdsIsRefusedThoughTheDatasetIsOrdered`.
