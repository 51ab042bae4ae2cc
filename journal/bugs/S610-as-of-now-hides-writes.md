# S610: `--as-of now` hid saved writes without a word

**Found by** a tester, a model. A push of a dump hid the 200 writes that were saved while the job ran. The fix of S73 had changed only words.

**Cause.** Nothing looked at the writes below the cut.

**Fix.** `HiddenWrites` reads the stream between the served push's cut and the new one. The command stops if one of those writes was saved after the newest input file was written, unless
`--confirm=hidden-writes` is given, and otherwise says how many it hides. The file's time is moved to the log's clock by a heartbeat, and errs late by that round trip and 50 ms.
A patch counts only the writes of its own keys, or no hourly patch of a streamed dataset would pass.

At most 500,000 records are read, from the end, since a day's stream can be much larger than the push. If that, a trim or a missing right leaves records after the files' time unread, the push stops.

An age and a rewind count from the push's start too, so a scheduler's late retry hid writes in the same way, and `--as-of 0s` got round the check. They now get it if the files are older than the as-of time.
A pipe dates from the process's start, and redirected input from its file. A Spark job that reads only files dates from the newest, and a patch takes one more pass to find its keys among the hidden writes.

**What no check can see.** A file that was written after a write needn't have it, as when a job dumps first and writes its output later, and neither need a pipe that `cat` fills from an old file.
The same bytes, at the same times, are a correct push if the job did read late. Those pushes report the count and go on. Stopping at any hidden write would stop every correct push as of now, whose purpose is to replace those writes.
`PushJob` takes its cut before the caller reads anything, and knows nothing of the caller's source. A time or a cut that the job names is believed.

**Cost.** Such a push of a streamed dataset needs the read right or the confirmation, and takes two heartbeats and that read longer. No path of reads or writes changed.

**Test.** `ChecksIT.aPushAsOfNowStopsAtWritesThatItsInputCantHave` and `aPatchAsOfNowStopsOnlyAtWritesOfItsOwnKeys`. The cases of ages and of standard input there, and that of Spark in `SparkWriteIT`, failed before their fix.

## A Spark job of unknown age

A reviewer, a model, noted that such a job could stop. As of `now` it now does at any hidden write, and advises a time or a cut. `SparkWriteIT.aPushAsOfNowStopsAtWritesFromAfterTheOnlyFilesThatItRead` had asserted the loss, and now expects the refusal.
A job that reads a live source pays for that with `TarnPush.begin`, a cut or the confirmation. `PushJob.begin` and `TarnPush.begin` are cuts that the job takes before it reads, and are believed as any cut is.

## Open: files that were written or copied after their data was read

`OpenLoadsIT.aFreshCopyOfOldFilesHidesNoWrite` is expected to fail. Only a refusal that names the write would pass it.

**An attempt that failed.** [A patch](../trials/S610-stop-unless-the-rows-show-the-writes.patch) made a push as of `now` stop at every hidden write that its input isn't seen to have. It took three things as proof: the key's row has
the bytes of its last put, a full push lacks a key that was last deleted, or the input is an export from after the write. It was built, and its tests showed that it stops a fresh copy, from the command and from Spark.

But a batch recomputes its rows, so they seldom equal the stream's. It also refused a correct push that covers an addition or a `set`, and every one after a checkpoint or a restore.
Correct pushes in 16 test classes were given `--confirm=hidden-writes` for it, as judged by reading them. A job that keeps that flag also loses the check of files that are provably too old, so it would be less safe than now. The change was undone.

Dating a folder by its oldest file was not built. A copy renews every file's time, and a job can read long before it writes its first part.

## The end

[`now` is gone, and so is the search](../fixed-as-of.md). `AsOfIT.aFreshCopyOfOldFilesHidesAWriteOnlyAsOfACut` replaces the expected failure.
