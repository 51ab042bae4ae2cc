# S14: halted replicas couldn't be exported

**Found by** a tester, a model: report operator.md.

**How it showed.** A few writes got into the log after an override. The export then waited for the log's new end, which no
halted replica reaches. With fewer writes it worked, and understated its lag.

**Cause.** It compared offsets of two histories.

**Fix.** A replica says when it holds the stream from before a loss. The export takes the furthest of those, whatever the log's
end, and gives that replica's own lag. It then reads what the log has saved since, which is of a later epoch than the replica's
last record, and lays those puts and deletes on top.

A later `set`, addition or append, or a write with an id, an order or a time to live, depends on what came before. Applying it in
the command would be a second copy of the servers' rules. The export names those keys, and exits with 1. The writes are safe in
the log. Even the servers' own code could not apply them in the command: such a write is often the retry of a lost one, and
only the halted replica knows the ids that it has seen.

**Wrong guess.** The first fix left all later writes out, with a note. Writing that export back would have undone them.

**Test.** `LaterWritesTest`, and `ServerDiskIT.aHaltFromAnEarlierRunStopsWritesUntilTheLossIsAccepted`.
`halted_replicas_cant_be_exported.py` no longer shows it.

**Without the fix.** With no replica saying that it is from before a loss, that `ServerDiskIT` failed: no replica gave the partition.

For what is left, `LaterWritesTest.appliesAWriteThatDependsOnEarlierOnes` is expected to fail.
