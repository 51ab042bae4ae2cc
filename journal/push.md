# Reading files and pushing them

## The problem

A push must use all cores on input of ten times its heap, name the row at fault, and let a task be repeated without
duplicates. One core of code has to serve a single process and Spark alike.

## Cutting the input

| Option | Why not, or why |
|---|---|
| A thread for each file | One big file uses one core |
| Byte ranges, as in Hadoop | Fails for gzip, pipes and quoted CSV, and a line number needs a second pass |
| **Threads take turns to cut a chunk, and decode it on their own** | One mechanism for all formats, with exact row numbers. Decompression of text and CSV parsing stay on one thread per file |

## Parquet

parquet-java, not tried here, brings in Hadoop's classes. Hardwood needs none. Its row reader read
every sample, but its source shows batches sized at 16 bytes for each binary value, which is gigabytes for 15 KB values.
So rows are assembled from its column reader, with batches sized from the file's metadata.

Two guesses were wrong:

- That both readers agree. Comparing them on every sample showed the column reader dropping the values of repeated fields
  outside a list, in silence. Such files now go through the row reader.
- That batch size alone bounds memory. A 1.35 GB file of 15 KB values ran out of a 128 MiB heap with a decoder thread for
  each of 32 cores. With the pool sized by the heap (4 threads) it passes, though with 63 full collections.

Reading and encoding that file, without sending it, took 1.4 s with 32 threads and a 4 GiB heap, and 4.9 s with 4 threads
and 128 MiB. These are single runs on a 32-core machine under other load.

## Duplicate keys

Finding them in the pusher needs memory or disk for every key, and on Spark a shuffle. The servers build a hash index
anyway, so they report the key, and only then is the input read again to name its rows. `--latest-by` does need all of a
key's rows together: it spreads them over temporary files by hash, and splits a file again when its winners don't fit.

## Many partitions

With a writer for each thread, a 4 GiB heap, 32 threads and 1,024 partitions left 8 KiB for a block, and every thread ended
with a part of a block for every partition. Spreading rows over temporary files by partition, as Spark's shuffle does, gives
full blocks with any heap, but writes all data once more. Instead threads share writers, with a lock for each partition, and
there are only as many writers as can fill whole blocks. The same case then has one writer, and blocks of 256 KiB.

That was not enough, since the log syncs three files for each partition in a request. With the topic already made, 1.2 GB took
22.8 s into 1,024 partitions, and 4 to 5 s into 12. The same keys sorted by partition took 7.3 s, so the order was the cause.
Blocks now gather by partition while the log is behind, and the longest run goes first: 6.5 s against 3.9, with a buffer of
960 MiB in place of 512. All these are single runs on a shared machine.

What remains is fixed: a broker makes a topic's partitions one by one, at 4 ms or more each where it leads, most of it in four
fsyncs. A batch topic with fewer partitions than its dataset would avoid that, but each leader would read other partitions'
blocks too. At the intended few GB a partition the fixed part doesn't show, so we left it.

## Repeating a task

Kafka transactions would hide a dead attempt's blocks, but readers would stall behind each open one, and two speculative
attempts could both commit. Instead blocks carry an attempt id, and the manifest names those that count. This also made
it cheap to add a text file's new columns: the push starts over with new attempts, and a push without new columns needs no
extra pass.

## Schemas

A schema can't be unregistered, so a bad first file would fix wrong types for good. Rows are encoded under the id that the
schema will get, and it is registered just before the seal. A duplicate key is found after that, and still leaves it.

Trying CSV as spreadsheets save it showed `1,5` turning a number column into text, and pandas' `1.0` becoming a text
key, both in silence. Both are now refused when a schema is inferred.

## Ingest after a crash

| Option | Why not, or why |
|---|---|
| Replay from the committed offset | Writes a key's old values after its newest. The crash test shows it when the note below is removed |
| Commit before writing | Loses the batch |
| Source offsets in each write, filtered by the servers | Fences frozen processes too, but adds state to every replica, snapshot and trim |
| **Write each key's last message only, and note the batch's end in the commit first** | No state in the servers. The frozen process is fenced apart; see [ingestion](ingestion.md) |
