# S35: under --id, a long replay deleted live keys

**Found by** a tester, a model: one that tested the clients and connectors after this release's first fixes.

**How it showed.** A group was moved back by over 10 minutes. A key that the topic ends with was absent, and another had an old
row.

**Cause.** The old rows' ids were forgotten, so they counted again. The recent rows that replaced them were repeats.

**Fix.** A new or moved group that starts at a message of over half the ids' window waits out the window first, before it joins.
Then every message counts again, in its order.

[S48](S48-replay-resumed-later.md) has since moved that wait to each batch.

**Options.** Ids that include the pass would count a short replay twice, which the manual rules out. With the pass on puts and
tombstones alone, a tombstone would wipe additions that stay repeats. Refusing can't tell when the window has passed without
reading the log. A second feed of the same messages that lags by over the window can still do this, as can a replay that stalls
for minutes: an id is remembered for no longer.

**Cost.** Such a start waits 11 minutes, also where the dataset's ids came from another topic.

**Test.** `IngestPositionIT.aReplayFromBeforeTheIdsThatAreRememberedWaitsUntilAllAreForgotten`, which fails with the wait taken out.

**Rerun.** Its script no longer shows it, in one run without its variants.
