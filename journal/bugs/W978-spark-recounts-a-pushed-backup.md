# W978: a Spark checkpoint that was put back counted batches again over a pushed backup

**Found by** a tester, a model. A sum of 111 read as 221.

**Cause.** The sink tells an old checkpoint by the dataset's marks, and a pushed backup leaves its marks behind.

**Fix.** The push records each query's highest mark in its feed (`BackupQueries`), and the sink checks a new batch against that too.

**Test.** `SparkStreamIT.aCheckpointThatIsBehindAPushedBackupStops`.

**Cost.** The note outlasts an aborted push, so a query can be stopped needlessly. `confirm=repeated-batch` goes on.
