# H16: a grown row's small fields can't be read

**Found by** a tester, a model: report review.md.

**How it showed.** Once appends to a nullable list had taken a row past 64 MiB, a get of one small field was refused. By the
code, gets of a row of 56 MB may also end servers, but that script passed in its last run.

**Cause, as reported.** `FieldChanges.only` leaves a nullable field whole if it is the row's first change.
`RowReader.resolve` holds several copies of a row, and nothing reserves that memory.

**Open.** No fix has been tried.

**Test.** `GrownRowsTest.theSmallFieldsOfARowThatNoReplyHoldsCanBeRead` is expected to fail. The end of a server has no test,
as it has not been reproduced.
