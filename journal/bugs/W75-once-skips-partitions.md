# W75: ingest --once exited with whole partitions unread

**Found by** a tester, a model: one that tested this release's fixes of the clients and loaders.

**How it showed.** A feed was killed, and so was its restart while it joined the group. `--once` then read 143 of 300 messages and exited
with 0. The next run read the rest.

**Cause.** Kafka gives partitions to a member until its session ends, and `TopicFeed.hasSaved` looked only at this member's.

**Fix.** It goes on until the group's offsets of the other partitions have reached their ends too.

**Cost.** `--once` waits for the group's slowest member.

**Test.** `TopicFeedTest.aFeedHasNotSavedWhatAnotherMemberHasYetToRead`.
