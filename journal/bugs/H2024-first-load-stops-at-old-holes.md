# H2024: a first load with `--tombstones=skip` stops at holes that are older than the dataset

**Found by** a tester of fixes, a model, before release 0.7.0.

**How it showed.** The feed saved some thousand rows, and stopped at `missed-deletes`. The printed confirmation works.

**Cause.** Since S1901 every hole stops such a feed once the dataset has rows, and its own first batch gives it some.

**Still open.** Passing holes below the first run's ends would lose a delete that is compacted away during a long load, after its row was read. Kafka doesn't say when a hole was made. The error now says when no push is needed.

**Test.** `CompactionTest.aFirstLoadThatSkipsTombstonesPassesHolesFromBeforeIt` is expected to fail.
