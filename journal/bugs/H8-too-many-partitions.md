# H8: one dataset ended all log nodes for lack of descriptors

**Found by** a tester, a model.

**How it showed.** Under `ulimit -n 2048`, a dataset of 2,500 partitions was created. Every log node ended, and again at each start.

**Cause.** Nothing compared a new topic with what the log nodes can keep open.

**Fix.** Each log node tells the voters how many copies it can hold: a third of its descriptors, or what `vm.max_map_count` leaves, less
its older segments. The quorum's leader refuses topics and partitions past that (`CopyLimits`), and the command gets `TOO_LARGE`.

**Growth and moves** could still take a node past the limit, as a reviewer had foreseen for mappings (O16). Moves are now counted as new partitions are, and both leave
an eighth for growth. At the limit a node neither takes nor fetches a record that would start a segment, but for the control log's, so a dataset can still be deleted (`Room`).
Shortly before that it shows as nearly full, and the supervisor has other copies lead.
Counting the spare segments as bytes of disk would have refused writes that fit in the open ones.

At first a checkpoint too was refused past seven eighths, though only a new version lets a stream be trimmed. Pushes' logs may now take all but a thirty-second.

**Left.** A dataset with more partitions than that leaves needs a higher limit or another log node for its next push. A log that is already past the limit needs a higher one to start.

**Cost.** A node holds an eighth fewer partitions.

**Test.** `SavingIT.partitionsForWhichANodeHasNoDescriptorsAreRefused`, which failed before the fix. The tester's script no longer shows it.
`neitherGrowthNorAMoveTakesANodesLastDescriptors` fails without the later part. It runs short of descriptors; mappings go into the same count, and their limit is the whole machine's.

**Why what is left has no fix.** Kafka keeps a descriptor open for every segment. A node can be past its limit only if that was lowered, or an earlier release filled it, and it could then start only by leaving saved records out.
