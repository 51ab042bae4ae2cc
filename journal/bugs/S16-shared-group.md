# S16: two datasets with one group.id each got half of a topic

**Found by** a tester, a model.

**How it showed.** Two feeds with one `--consumer-config` had 93 and 107 of 200 keys, and logged nothing.

**Cause.** The note in a committed offset named no dataset, so Kafka shared the partitions between the two.

**Fix.** The note names the dataset, its id and the topic's id. A feed reads the notes of all partitions when it is given any, and
again after its first commit, so of two that begin together at least one sees the other. It stops at another dataset's note.
Both stop if each has already noted a partition of its own.

**Options.** An assignor named after the dataset would have Kafka refuse the second feed as it joins. But one `group.id` for
different topics works today, and that would break it. Of two feeds that begin in the same moment, the first with `--once` can
still end well with only its own partitions, as any member of a group does; its next run stops.

**Cost.** One more question to Kafka after each rebalance.

**Test.** `IngestPositionIT.aGroupFeedsOnlyOneDataset`.

**Rerun.** A feed now stops where the script expects it to run. A copy that accepts such a stop, with its cause, passed.
In a later run both feeds stopped, each with the cause, which that copy took for a failure. It now accepts that too, and has not been run since.

## Two feeds that begin together

The gap under "Options" is closed. Since 0.4.0, `--once` ends only when the notes of all other partitions have reached their ends, and it stops at another dataset's note there.
`TopicFeedTest.aFeedHasNotSavedWhatAnotherMemberHasYetToRead` now asserts that. It passed without a change to the feed.
