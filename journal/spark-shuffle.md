# Spark: shuffle by partition, and retried stages

## The problems

Every task wrote to every partition. With 4,500 partitions a task's 64 MiB left under 4 KB for each block, and its result
had an entry for each partition, so the results grew as tasks times partitions.

When Spark loses shuffle output it computes that part again, and keeps the tasks that had finished. If the rows come out
differently, some keys are in no task's share. Each task's own totals are right, so the manifest can't tell.

## Choices

| Option | Outcome |
|---|---|
| Ask for a distribution in Spark's newer write interface | It can't name Tarn's hash without a catalog. An adaptive plan has also run its stages before the write begins |
| An RDD shuffle with our own partitioner | Java serialization, and none of Spark's checksums |
| The older interface, and a SQL shuffle on a label for each task | Chosen. It also takes the cut before any input is read |

A dataset of up to 32 partitions isn't shuffled, since a task can fill whole blocks for that many.

For retries, comparing checksums of what mappers sent and reducers got covers only the last shuffle. Trusting
`Expression.deterministic` misses functions that don't declare themselves. So a listener watches all stages of the write, and
a shuffle that was computed again refuses the push, unless Spark's own checksums are on or the caller vouches for the rows.
