# S1023: changing a topic's settings hid what compaction had dropped

**Found by** a tester, a model, from reading the code. The test below then showed it.

**How it showed.** A feed that had stopped for missed deletes went on once `delete.retention.ms` was raised, or compaction was turned off.

**Cause.** `Compaction` judged by the present settings.

**Fix.** Each start records the settings in the feed, and a gap is judged by the shortest retention for as long as that may have held.

**Limits.** Kafka keeps no history of settings, so a feed knows only those that it has seen at a start.

**Cost.** Feeds have a new field, and each start describes the topic's configs.

**Test.** `CompactionTest.settingsThatWereChangedAfterACompactionDoNotHideIt`, which failed before the fix.

**Looked at again for 0.7.0.** A topic that was compacted only while no feed ran still hides its holes, and `CompactionTest.aHoleStopsAFeedThatNeverSawItsTopicCompacted` is expected to fail. It wasn't run on
a real broker. Checking every old hole would cure it, and would read a backlog of transactions twice. That wasn't built. Nothing can show a retention that was lowered and put back.
