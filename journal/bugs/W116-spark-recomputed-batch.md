# W116: Spark counted a recomputed batch twice

**Found by** a reviewer, a model.

**Cause.** A write's id is a hash of its row. Spark computes `uuid()` anew when it repeats a batch, so the ids differed.

**Fix.** The sink stores each batch in the checkpoint, notes that folder, and sends every attempt from there. Rows are checked as they are stored, since a stored bad row could not be corrected by changing the query.

| Option | Why not |
|---|---|
| Hash only the addition, and refuse keys and amounts that aren't deterministic | Spark's flag misses a join with a table that has changed, a function that reads the clock, and a source that gives other rows. Not whole |
| Ids by task and place | Spark may bring rows in other tasks and another order |
| Cache the rows in Spark | They end with the driver |
| One fixed folder for each batch | A frozen driver could replace its successor's rows. Each writes its own, and of two that note theirs, at least one sees the other and stops |

**Cost.** One more job for each batch, which writes its rows to the checkpoint's file system, and each row is encoded twice. Not timed. Executors must now share that file system. One that wrote to its own disk
would lose its rows unseen, so each task first looks for a file of the driver's.

**Limits.** A batch that 0.3.0 left unfinished has no stored rows. It is computed again, and refused if it adds and Spark knows an expression not to be deterministic.

**Test.** `SparkStreamIT.aBatchThatIsComputedAnewAfterACrashCountsOnce`, and `BatchNotesTest.ofTwoDriversThatComputeABatchOnlyOneKeepsItsRows`.

**Rerun.** Its script no longer shows it, in one run.
