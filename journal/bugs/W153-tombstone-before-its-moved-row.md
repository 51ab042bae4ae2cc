# W153: on a topic that had grown, a tombstone was read before its row, and the key came back

**Found by** a tester, a model. A new group fed ordered rows and their tombstones from a topic that had grown between the two. 33 of 200 deleted keys were present, with exit status 0.

**Cause.** The check for keys in two partitions ([W114](W114-grown-topic-misorders-keys.md)) sampled only messages that need order. It saw the tombstone and not the row. A tombstone that finds no row leaves no order, so the row counted.

**Fix.** Every keyed message is sampled. The feed stops once a key has been in two partitions and any of its messages needs order. The group's notes then say ` moved`, and later runs stop at any batch until they get `--grown-at`.

| Option | Why not |
|---|---|
| Stop at every key in two partitions | Feeds of only additions, or only ordered rows, are right as they are |
| Only lower the count in the notes, as before | That stops only batches that need order. The tombstones may be saved already, so a restart would write the rows and go on |

**Cost.** Each message of any feed takes a hash and a look-up in the sample. That wasn't timed.

**Limits.** It is still a check and no proof: the two messages may go to different processes.

**Test.** `TopicFeedTest.aNewGroupStopsAtAMovedKeyIfEitherOfItsMessagesNeedsOrder`.
