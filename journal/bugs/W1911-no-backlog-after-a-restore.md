# W1911: after a restore, `tarn feeds` showed no backlog while messages were missing

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** The feed was down, and the dataset waited for 500 messages. The backlog and `behind_ms` were 0.

**Cause.** `FeedLag` trusted the group's offsets, though they were of an earlier epoch. The same held after a loss or a replay, and for the metrics of a feed that was stuck at its start.

**Fix.** An offset of another epoch or generation gives way to the lowest mark. If the marks can't tell, or a restore holds the feed, there is no figure. `awaited` is now true while the backup loads, too.

**Test.** `NumberedRunsIT.theBacklogAfterARestoreHasTheMissingMessages`.

**Cost.** In that state the figure needs the controllers and a replica of each partition. It can be too high by about a minute's messages, which the feed will also read again.

**Runs.** The script showed the bug on 0.6.0. With the fix it and its control passed.
