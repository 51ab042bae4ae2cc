# O7: a push with a hole or without a column went live with a warning

**Found by** a reviewer, a model: report review.md, A10, from the manual.

**How it showed.** A folder with `_SUCCESS` and no `part-00001` was served without those rows. JSON in which no row had a served
column was served with nulls there. A CSV part that was cut within its last cell was served with 123 for 12345, and no warning.

**Cause.** The first two can be harmless, since Spark writes no file for an empty part and leaves out nulls in JSON. The push
guessed that they were. The third is valid CSV.

**Fix.** All three need `--confirm`, a nested field too. A hole is harmless where a Databricks commit lists the parts. A cut shows where one numbered
CSV file ends within a line and another doesn't, since one job ends all its files alike.

**Options.** Refusing each CSV file without a last line break would refuse what RFC 4180 allows, and many editors write.

**Cost.** A job with empty parts must name its files or confirm. A column that turns all null in Spark's JSON needs one
confirmation.

**What has no fix.** A folder without its last part, or plain text that is cut at a line's end, is byte for byte what a job with
fewer rows writes. So is a lone CSV file that is cut within its last cell. Hadoop's `_SUCCESS` is empty, so only `.crc` files, a
commit's list, a total in the names or the count of keys can tell, and those are checked.

**Test.** Three cases in `UnfinishedFolderTest`, which failed before, `UnnamedFieldsTest`, and
`PushAndWriteIT.aPushThatLacksAServedColumnOrAShardNeedsConfirming`, which had asserted the warning.

For what is left, `UnfinishedFolderTest.refusesAFolderThatLacksItsLastPart` is expected to fail.
