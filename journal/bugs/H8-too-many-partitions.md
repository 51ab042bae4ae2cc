# H8: one dataset ended all log nodes for lack of descriptors

**Found by** a tester, a model: report stress.md.

**How it showed.** Under `ulimit -n 2048`, a dataset of 2,500 partitions was created. Every log node ended, and again at each start.

**Cause.** Nothing compared a new topic with what the log nodes can keep open.

**Fix.** Each log node tells the voters how many copies it can hold: a third of its descriptors, or what `vm.max_map_count` leaves, less
its older segments. The quorum's leader refuses topics and partitions past that (`CopyLimits`), and the command gets `TOO_LARGE`.

**Left.** Moves and the growth of a log aren't counted. A log that is already past the limit needs a higher one to start.

**Cost.** None.

**Test.** `SavingIT.partitionsForWhichANodeHasNoDescriptorsAreRefused`, which failed before the fix. `partitions_end_the_log.py` no longer shows it.
