# S59: a user with the write right could accept a loss

**Found by** a tester, a model, as a lead from the code. It was not run on a cluster.

**How it showed.** A held stream takes a batch whose records all say that they accept the loss, and then goes on. The rules for a user's own Kafka producer let such a
record pass, though `accept-loss` is an administrator's command.

**Cause.** The hold ([O4](O4-answers-without-lost-records.md)) was built after those rules ([O9](O9-appends-past-the-client.md)), and added nothing to them.

**Fix.** A log node refuses a user's batch that would end a hold.

**Cost.** On a secure cluster the first record of each such append is parsed once more. That was not timed.

**Test.** `UserAppendsTest.noRecordOfAUserAcceptsALoss`, which failed before.
