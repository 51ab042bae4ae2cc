# H100: the blocks of an aborted push or checkpoint held up other pushes for 3 minutes

**Found by** a tester, a model.

**How it showed.** A pusher paused for 8 s, and its push was aborted meanwhile. Its task didn't end, and the client's next push, 100 rows of another dataset, took 166 s.
After a server had paused within a checkpoint that a push then aborted, a push of one row to another dataset took 158 s.

**Cause.** Kafka's producer tries a deleted topic for 180 s. The blocks kept their room in the pacer, which a client's pushes share. On a server each also kept one of the budget's 8 steps.

**Fix.** An append to a batch topic can be cancelled, which frees its room in the pacer and in the line. A producer that holds nothing else is replaced, which frees its buffer.
A push cancels its appends when it stops. A server cancels those of a checkpoint, or of ordered deletes, when it closes its base of that push.

**Options.** The appender could give up once the metadata lacks the topic, but so does that of a broker that has just started. A pacer for each topic would have left the task and the steps waiting.

**Cost.** A push that follows an abort may connect anew.

**Spark.** Its tasks talk only to the log, and didn't hear of the abort. The driver does, so `AbortWatch` cancels the write's jobs and interrupts their tasks. A connection from each
executor to the controllers would have done too, but executors need only reach the log nodes. `SparkWriteIT.anAbortEndsTasksThatWaitForTheLog` covers it. Whoever runs
tasks in other processes in another way must stop them on `PushJob.whenStopped`.

**Test.** `TaskWriterTest.anAbortEndsATaskThatWaitsForTheLogAndGivesUpItsBlocks`, `AppenderTest.cancelledAppendsLeaveThePacerTheLineAndTheProducer` and `BatchPartitionTest`, which all fail without it.

**Rerun.** One run of each script. The aborted task had ended before the next push, which took 3 s. The push after the checkpoint took 12 s, on a busy machine.
