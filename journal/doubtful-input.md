# Input that can mean two things

Release 0.1.0 read real public data exactly, and still misread nine kinds of small, ordinary file without a word. None of
them was malformed: each was valid under one reading and meant another. The rule since: read it right where the file
itself says how, and otherwise stop with the line and the option that settles it.

| Input | Options | Choice |
|---|---|---|
| A stray quote, closed by an inch sign some rows later | Refuse all cells with line breaks, which addresses have. Read TSV without quotes, which pandas's TSV has | Refuse only if every line of the cell has the header's number of cells, and an integer where the key is one |
| Spark's `\"` | Commons CSV's escape mode also unescapes outside quotes, so `C:\new` would gain a line break | Refuse, and name Spark's option |
| `\N` | Keep it as text in quotes. The parser can tell quotes for one null marker only, and the empty cell needs that. FastCSV tells them for every cell, but takes a quote that never closes as a cell | Null either way, as MySQL and Spark read it |
| `NULL`, `NA` | Null loses Namibia. A refusal stops nightly pushes that were right | Text, with a warning and `--null` |
| A hole among `part-N` | Refuse; but Spark skips empty parts | Refuse without `_SUCCESS`, or if a `.crc` file shows the part existed. Otherwise warn |

## Which columns are served

The first idea was to compare a push with the newest schema. A column that is only streamed, or was dropped on purpose,
would then need `--confirm` every night, and that also switches off the check of the key count. So each manifest records
its schema and the columns that it lacked, and a push is compared with the one it replaces.

## What a file can multiply

A Parquet file of 489 bytes holds 3,000 copies of a 400 KB value. Batches were sized by the file's own byte counts, which
count that value once, so one batch would have been 400 MB or more. They are now sized by the dictionary's longest value
too. That reads the dictionary through the library's internal classes, since its public ones don't tell.

Avro's reader reports the end of the file at a block that counts no rows. That refused files with an empty block, and let
through one whose count had lost its only set bit. `AvroBlocksTest` flips each bit of each count and size.

## Tombstones that compaction dropped

A dropped tombstone leaves only a hole in the offsets, as superseded values and transactions' markers do. Messages' own
timestamps can't bound the hole's age: producers set them, and an idle topic's last one is old though nothing was missed.
So the group's commit records when the feed last had all that the topic had. A hole is harmless within
`delete.retention.ms` of that, which is Kafka's own promise to a consumer.
