# Encoding a push's rows

**Problem.** Encoding was a push's dearest stage. Lists of 15 KB from Parquet took 16 to 26 CPU-seconds a GB, and 20 to 27 GB of
garbage. The encoder compared both schemas at each item, boxed every number, and wrote a null tag before each float.

**Roofline.** pyarrow only reads the same files in 1.2 CPU-seconds a GB for floats, and 4.2 for pairs of an id and a score, most of
which is Snappy. Encoding adds two copies, about 0.3.

## What was built

- `Pairing` holds what follows from a dataset's type and its source's type alone. The one `Encoder` walks those instead of schemas. A
  prototype had a second, fast encoder that gave up and started the row again. That would have been two sets of rules, and no gain for JSON, maps or unions.
- `ColumnList` is a list that still lies in its columns. Parquet, Spark and Java's `float[]` all hand one over.
- `TypeCheck` is the validator, compiled once for a schema.
- `ColumnPages`, `ColumnRows` and `ColumnBatch` cut Parquet's pages into rows. The library, Hardwood, still parses and decodes them.

Each row below changes one thing. Figures are CPU-seconds a GB of file, warm, one run each on three cores of a shared machine. The last ran
beside a whole test run. A checksum over all values was equal in all, but for the floats, which lost their tags.

| | 3,750 floats | 1,670 pairs | 200 B rows |
|---|--:|--:|--:|
| Before | 21.6 | 26.0 | 8.2 |
| The compiled encoder, column lists and plain floats | 8.7 | 9.2 | 7.9 |
| And Hardwood 1.1 (dropped) | 1.7 | 6.5 | 6.6 |
| Instead, our own assembly of Hardwood 1.0's pages | 2.8 | 4.1 | 3.8 |

Later runs of the last row on the same cores gave 3.3, 4.4 to 5.5, and 3.5 to 5.5. `tarn bench bulk --only encode` gave 309, 255 and 206 MB/s a core there.

The stream's paths, by themselves, as the best of several passes on the same cores:

| CPU-seconds a GB | Floats | Pairs | 200 B rows |
|---|--:|--:|--:|
| Validating, before and after | 2.03, 0.08 | 6.29, 2.38 | 2.13, 1.43 |
| Encoding generic records, before and after | 6.04, 1.80 | 7.75, 3.35 | 3.36, 2.96 |

The floats' figures include the loss of their tags. Spark's path was not timed.

## Hardwood 1.1, which lost

It looked like a free gain, and was in for 48 minutes. On a quiet 32-core virtual machine it took `bench bulk`'s encoding from 51–58 to
281–361 MB/s a core, and pairs from 22–25 to 5.2–7.2 CPU-seconds a GB. `trials/hardwood-1.1.patch` has it.

- It refuses fastparquet's files: their pages end in eight zero bytes, and an empty one gives its list of row groups no type. Mending that took
  a rewritten copy of each file.
- **It decodes a whole row group of lists at once unless the file has a page index.** Its scanner gives every page of a repeated column the row 0,
  so its limit on reading ahead never applies. pyarrow writes no such index, and puts a million rows in a group. A file of 543 MB didn't fit a heap of 1 GB.
  No test or benchmark showed it, since their groups were small. Trying small heaps did. The same file now loads in 128 MB, and not in 64.
- Holding its reads back in our own `InputFile` could deadlock, as nothing tells a starved reader from a slow one. That was not built.

Our own assembly also replaced two workarounds for 1.0: a second reader for repeated fields outside a list, and a look into each dictionary to size batches.
And 1.0's own reader had hung on `nation.dict-malformed.parquet` of Apache's test files, which is now refused.

**How it was checked.** The old and the new reader gave the same rows, or both a refusal, for 429 files: Apache's test files up to that one, files by fastparquet, DuckDB and
Polars, and 70 of random nested types with tiny pages.

## Four bytes a float

Parquet and Spark call every item nullable. The options for a new column:

| Option | Result |
|---|---|
| No list takes nulls | A list of strings would lose its nulls for one byte in ten or more, and for good, since a type never changes |
| No list of floats takes nulls, at any depth | Built first. It refused Apache's `nullable.impala.parquet`, whose null doubles lie deep in a struct |
| **Only a top-level list of floats or doubles** | Chosen. Those are what servers score and NumPy gets |
| Decide by the file's statistics | Parquet counts empty and null lists among a column's nulls, and Spark has no such count |

JSON is read through before its schema is inferred, so there the data decides. Lists of pairs keep three tags an item.

## What is left

Garbage is still 6 to 10 bytes for each byte of file: two arrays of levels for each page, a copy for the batch, and two for the value.

On a quiet 32-core virtual machine, three runs of `tarn bench bulk --only encode` with the final reader gave 266, 309 and 318 MB/s a core.
