# S26: after a crash, ingest applied saved puts again

**Found by** a tester, a model: one that tested the clients and connectors of 25da43d9.

**How it showed.** After `kill -9`, 3,476 to 6,612 keys that had since been deleted over HTTP, or replaced by a push, read their
old value again for good.

**Cause.** A key's lone put, delete or set went without an id, as it "can simply be repeated". That holds only for a key's only
writer.

**Fix.** Every write has an id. Sets are no longer joined, since a longer replay joins them anew under another id. The rounds
within a batch went too: a sequence keeps the order.

**Options.** Replaying exactly the noted range would keep the joining, but a second crash moves that range's end.

**Cost.** An id entry in the stream store for each write, and a slot in the leader's memory for 10 minutes. A hot key's sets are
all sent. A restart after 10 minutes needs the read right. Not timed.

**Test.** `TopicFeedTest.noPutCountsAgainOverWhatAnotherWriterHasDoneSince`.

**Rerun.** Its script no longer shows it, in one run without its variants.
