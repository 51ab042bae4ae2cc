# S61: a group that was stopped in its wait resumed it, and deleted a live key

**Found by** a tester, a model.

**How it showed.** A new group of `ingest --id` began to wait, and was stopped. The old group saved a tombstone and the key's next row. The new group then waited only the rest of its
first wait. By then the tombstone's id was forgotten and the row's was not, so the key was absent.

**Cause.** A replay was resumed after any absence under 10 minutes, without a look at what had been sent meanwhile.

**Fix.** It is resumed only if the group has written in it. Otherwise it begins anew, as for any group that comes back.

**Options.** Beginning anew after own writes too would outwait the group's own ids at each rebalance, which was [W87](W87-hold-outwaits-own-ids.md). That case stays part of
[S54](S54-replays-that-pass-unseen.md), and so does a group without the read right.

**Cost.** A restart or rebalance in the wait starts the 11 minutes again, as long as the ids in question are remembered.

**Test.** `TopicFeedTest.aGroupThatWasStoppedInItsWaitOutwaitsWhatAnotherHasSentSince`, which failed before.

**Rerun.** Its script gives up after 700 s, before the new wait ends. The feeds had not ended by then, a minute after the old wait would have, so the final value was not seen.

**Later.** The wait and its test are gone, since the feeds that needed it are refused: see [S54](S54-replays-that-pass-unseen.md).
