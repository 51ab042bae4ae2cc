# S18: ingest missed expired messages

**Found by** a tester, a model: report loading.md.

**How it showed.** 40 of 100 messages counted, and the command ended with 0.

**Cause.** A partition without an offset began wherever its log began. And the user's file could override `auto.offset.reset`.

**Fix.** The note keeps the number of partitions that the topic had when the group began. A later partition must begin at 0. Each
partition gets an offset with the first commit, and the setting is fixed.

**Options.** "The group has other offsets" alone would stop a second member that joins a first run on a topic with retention.

**Cost.** None.

**Test.** `IngestPositionIT.stopsWhereMessagesHaveExpiredWhateverItsSettingsAndInANewPartitionToo`.

**Rerun.** Its script no longer shows it, in one run without its variants.
