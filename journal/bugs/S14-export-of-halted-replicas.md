# S14: halted replicas couldn't be exported

**Found by** a tester, a model: report operator.md.

**How it showed.** A few writes got into the log after an override. The export then waited for the log's new end, which no
halted replica reaches. With fewer writes it worked, and understated its lag.

**Cause.** It compared offsets of two histories.

**Fix.** A replica says when it holds the stream from before a loss. The export takes the furthest of those, whatever the log's
end, gives that replica's own lag, and names the partitions.

**What remains.** Such an export lacks the writes that were saved between the override and the halt. They are safe in the log,
and are read after `accept-loss`. No replica holds both histories, and merging them in the command would be a second copy of
the servers' rules for sets, additions, order and expiry. `halted_replicas_cant_be_exported.py` wants both in one file, and so
still reports the bug.

**Test.** `ServerDiskIT.aHaltFromAnEarlierRunStopsWritesUntilTheLossIsAccepted`.
