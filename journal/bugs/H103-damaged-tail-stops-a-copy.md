# H103: a copy whose truncation meets damage stops following (open)

**Found by** a tester, a model, with its checker's `damage` profile. It showed in both runs of that, with two seeds.

**How it showed.** Zeros were written into a running log node's newest segment. When it next had to drop unsaved records, Kafka threw `CorruptRecordException` and marked the partition
as failed. The copy was out of sync for 164 s in one run, and still after 183 s in the other. No saved write was lost.

**Cause.** Kafka reads batch headers to find where to cut. The scrubber mends only saved records, and nothing makes a failed partition follow again until its leader changes.
A restart inspects the files first.

**Options.** None was built. The node could have the scrubber mend all below the cut, shorten the file itself, and call `followAgain`. That cuts the log's files beside Kafka, where a mistake
loses data, and the bug costs only a spare copy. It needs runs under faults that it hasn't had.

**Test.** `DamagedTailIT` is expected to fail, and did in 4 runs of 4. It zeroes the unsaved batch of a leader that is then deposed.
