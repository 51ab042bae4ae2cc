# W26: a plain write overtook a sequence, and a sequence passed a refused write

**Found by** a tester, a model.

**How it showed.** 30 of 80 keys kept the earlier value. A write was saved after one that had missed its window.

**Cause.** A sequence has its own producer, and nothing ordered the two. A missed window is no failure to the producer.

**Fix.** The queue sends a batch only once another connection's writes to its partitions have ended. `WindowOrder` holds a write
while an earlier one could be refused without it, and halts at a refusal.

**Options.** Taking turns by dataset would put Spark's tasks in one line. Holding only for another window misses a first write
that is too early for the same one.

**Cost.** A sequence's first write to a partition with a window goes alone.

**Test.** `WriteSequenceTest`.

**Rerun.** Its script no longer shows it, in one run without its variants.
