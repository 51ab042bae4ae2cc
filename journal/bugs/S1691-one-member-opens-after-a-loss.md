# S1691: after an accepted loss, one member of a group said that all had caught up

**Found by** a tester, a model, before release 0.6.0.

**How it showed.** Two processes fed a dataset, and one was paused after the loss. The other opened the dataset, and the paused one then put an old message over a saved write.

**Cause.** For other members' partitions a process believed the group's offsets. Those were from before the loss, and their owner had yet to take them back.

**Fix.** An offset counts as reached only if its owner would go on from it. `Rounds.mayGoBack` now decides both. That also holds for `--once` and for a grown topic's switch.

**Test.** `TopicFeedTest.offsetsFromBeforeALossDoNotShowThatAnotherMemberHasCaughtUp`, which failed before.
