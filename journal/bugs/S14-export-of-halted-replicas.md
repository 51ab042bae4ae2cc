# S14: halted replicas couldn't be exported

**Found by** a tester, a model.

**How it showed.** A few writes got into the log after an override. The export then waited for the log's new end, which no
halted replica reaches. With fewer writes it worked, and understated its lag.

**Cause.** It compared offsets of two histories.

**Fix.** A replica says when it holds the stream from before a loss. The export takes the furthest of those, whatever the log's
end, and gives that replica's own lag. It reads what the log has saved since, which is of a later epoch than the replica's last
record, and sends that with the scan. The replica folds those records over its snapshot, in memory, by the code that applies
any write. So a retry of a lost write counts once: only that replica knows the ids that it has seen. Its files don't change.

The records go in one request. Past 63 MiB in a partition, or if the log can't be read, the export names the partition as it
was before the loss.

**Options.** The second fix laid later puts and deletes on top in the command, and named the keys of all other writes, exiting
with 1. Applying those there would have been a second copy of the servers' rules, without the ids. Appending the records to a
`.backup` would have helped no other format. A scratch copy of the replica's stream would have reused more code, at the price of a
second stream on its disk.

**Wrong guess.** The first fix left all later writes out, with a note. Writing that export back would have undone them.

**Test.** `RestoredRowsTest.aHaltedReplicasBackupHasTheLaterWritesAsIfItHadTakenThem`, which also asserts that a scan without the
records differs, `LaterWritesTest`, and `ServerDiskIT.aHaltFromAnEarlierRunStopsWritesUntilTheLossIsAccepted`.
The tester's script no longer shows it.

**Without the fix.** With no replica saying that it is from before a loss, that `ServerDiskIT` failed: no replica gave the partition.
