# S17: ingest lost messages of a topic that was made again, or had lost its end

**Found by** a tester, a model: report loading.md.

**How it showed.** 150 of 250 messages counted after the topic was made again under a running feed; 30 of 80 after the source lost
its tail.

**Cause.** The topic's id was asked once. Offsets were committed without their leader epoch, which turns off Kafka's detection of
truncation.

**Fix.** The id is checked before every commit, and kept in the note. Commits carry the epoch from `ConsumerRecords.nextOffsets`,
and a write's id holds its message's epoch, so a reused offset is no repeat. The feed stops, and names the offset to go back to.

**Options.** The last message's epoch won't do: a transaction's marker of a later epoch may lie between it and the position, and
Kafka would then report a truncation (`SubscriptionState.maybeCompleteValidation`). Going back by itself was rejected, as the lost
messages were applied and can't be undone.

**Cost.** One `describeTopics` for each batch. Not timed.

**Test.** `IngestPositionIT.stopsWhenItsTopicIsMadeAgain` and `stopsWhereTheTopicHasLostWhatItRead`.

**Rerun.** Its script no longer shows it, in one run without its variants.
