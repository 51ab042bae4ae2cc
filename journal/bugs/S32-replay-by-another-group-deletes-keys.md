# S32: under --id, a replay by another group deleted live keys

**Found by** a tester, a model: one that tested this release's first fixes of the clients and loaders.

**How it showed.** A row, a tombstone and a row were read again by a new `group.id` within 10 minutes. The key was absent.

**Cause.** The rows' own ids made them repeats, but the tombstone's id had the group in it. What S19's fix left.

**Fix.** Under `--id`, a tombstone is named by the cluster, the topic's id, partition, offset and epoch.

**Cost.** None.

**Test.** `TopicFeedTest.anotherGroupsTombstonesAreRepeatsAmongRowsWithIds`.

**Rerun.** Its script no longer shows it, in one run without its variants.
