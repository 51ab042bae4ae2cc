# S604: a rewound feed missed a compacted tombstone

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** After a restore or a replay, `ingest` caught up and exited with 0, and a deleted key was back.

**Cause.** A start without a time at which the group was caught up was taken for a new group over an empty dataset, so every hole seemed young. The same held for offsets from Kafka's tools, and for a new group over existing rows. After an accepted loss the offset went back, and the time did not.

**Fix.** That time is now unknown after any rewind. `Compaction` then takes the timestamp of the message before the hole, and stops if there is none. A new group goes by the as-of time of the served push, or by its own start if the dataset has no rows.

**Options.** The backup's time is no bound, since the feed may have been behind then.

**Limits.** A message that is dated later than it was sent makes a hole seem younger by that much. So does a push whose as-of time is later than its data.

**Cost.** A rewind on a compacted topic may stop at a harmless hole, if the message before it is older than `delete.retention.ms`.

**Test.** `CompactionTest`, of which the cases for a rewound feed and a new group failed with the fix taken out.

**Looked at again for 0.7.0.** A push's late as-of time now stops at `hidden-writes`. A message that is dated ahead remains, and
`CompactionTest.aRewoundFeedStopsThoughTheMessageBeforeAnOldHoleWasDatedAhead` is expected to fail. It wasn't run on a real broker. Subtracting the topic's `message.timestamp.after.max.ms` would cure it,
and would stop every rewind at a hole where that is unlimited, as before Kafka 4. That wasn't built.
