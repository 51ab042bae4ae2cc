# O7: a push with a hole or without a column went live with a warning

**Found by** a reviewer, a model, from the manual.

**How it showed.** A folder with `_SUCCESS` and no `part-00001` was served without those rows. JSON in which no row had a served
column was served with nulls there. A CSV part that was cut within its last cell was served with 123 for 12345, and no warning.

**Cause.** The first two can be harmless, since Spark writes no file for an empty part and leaves out nulls in JSON. The push
guessed that they were. The third is valid CSV.

**Fix.** All three need `--confirm`, a nested field too. A hole is harmless where a Databricks commit lists the parts. A cut shows where one numbered
CSV file ends within a line and another doesn't, since one job ends all its files alike.

**Options.** Refusing each CSV file without a last line break would refuse what RFC 4180 allows, and many editors write.

**Cost.** A job with empty parts must name its files or confirm. A column that turns all null in Spark's JSON needs one
confirmation.

**More that can be seen.** Small files of 17 kinds were cut at each length (Parquet at each seventh), and the markers of common jobs looked at. These went live
unseen, and are now refused:

- an empty `.gz`, `.zst` or other compressed file;
- a cut within the last 512 bytes that a `.crc` file covers, and any in Hive's `000000_0`;
- a cut in a job's only CSV part, or in parts without an extension;
- a missing part that the `_SUCCESS` of a committer for S3, Azure or GCS lists, or whose rows Parquet's `_metadata` counts.

**What has no fix.** Take a job that writes parts 0 to 2, and one that has only the rows of parts 0 and 1. Without its last part the
first folder is byte for byte the second, and a push is given nothing else. To refuse one is to refuse the other, and so every folder.
The same holds for plain text that is cut at a line's end, Avro at a block's, joined gzip at a member's, and a lone CSV file within its last
cell. Hadoop's own `_SUCCESS` is empty. So only markers, a total in the names, the served push's parts ([W662](W662-cut-input-goes-live.md)) or the count of keys can tell, and those are checked.

**Test.** Cases in `UnfinishedFolderTest`, which failed before, `UnnamedFieldsTest`, and
`PushAndWriteIT.aPushThatLacksAServedColumnOrAShardNeedsConfirming`, which had asserted the warning.

**The job's own count.** The job knows what the folder can't say, so a push takes `--expect-rows`, and Java and Spark the same. It counts the input's rows before `--latest-by`, and
`--confirm` doesn't lift it. Refusing `part-N` files without `_SUCCESS` was proposed and not built: a marker survives the loss of a part, and many sound folders have none.
The expected failure, which demanded that a folder with `_SUCCESS` be refused with nothing else to go by, could never pass.
`PushAndWriteIT.theExpectedRowsShowThatAFolderLacksItsLastPart` takes its place, with the same folder.
