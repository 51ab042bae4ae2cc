# H97: a halted dataset gave no export unless a replica from before the loss answered

**Found by** CI: `ServerDiskIT.aHaltFromAnEarlierRunStopsWritesUntilTheLossIsAccepted` failed once, with "No replica gave partition 0. The replica is behind".

**How it showed.** That run left no other output. The test stops a server just after a write, and notes a halt on its disk. If the server had heard that the dataset
streams, but had applied nothing, it came back blank. It then gives no export and vouches for no peer, so both peers halt as replicas that refuse reads. With that server's
stream store deleted, a script got the same error after 84 s. The test had taken 101 s in all.

**Cause.** [S14](S14-export-of-halted-replicas.md) excused only replicas from before a loss from reaching the log's end. Those that refuse reads never reach it either. So nothing
could be exported if the replicas that had the lost records were down or blank. Read in the code: if the log had not moved, a refusing replica did give the export, with a
lag that counted only from its halt, and the command ended well.

**Fix.** A refusing replica says that it may lack the lost records, and that its lag is unknown. If only such replicas answer, the furthest gives the export, with the log's later records
on top. The command saves the file, names those partitions, and exits with 1, since a server that is down may still have more. The test is unchanged.

**Wrong guess.** A server that was stopped before the first write didn't show it. It gave the export itself, presumably since it starts from a control state in which the dataset doesn't stream.

**Options.** The test could have waited for the write, which would have left an operator without an export once the only witness is gone. A blank witness could have given the
export, but all of its stream would then have to fit in one request.

**Cost.** A page has a new field. Servers of 0.2.0 don't set it, so their export fails as before.

**Test.** `PartitionScanTest.theFurthestOfThoseThatMayLackTheLostRecordsIfThereIsNoOther` and `LostRecordsTest.aReplicaThatRefusesGivesAnExportTheLaterWritesAndSaysWhatItMayLack`, which both failed before.

**Rerun.** The script now saves all 100 rows and the streamed write in 19 s, and prints the note.
