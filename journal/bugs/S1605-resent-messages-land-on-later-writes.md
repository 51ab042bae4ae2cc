# S1605: after a restore, resent messages landed on top of later writes

**Found by** a tester, a model.

**How it showed.** A write and a patch came after "writes and patches from now on are kept". The feeds then sent their messages since the backup again. An old put replaced the write, and an old addition counted over the patch, which had it already.

**Cause.** The stream's order is that of arrival, and a restore makes its feeds lag by the backup's age. Release 0.5.0 sent the messages again in the same order.

**A wrong verdict.** It was first called a limit, like a feed that lags. A reviewer, a model, showed that it is none, since Tarn knows that the feed has messages to send again.

**Fix.** Until its feeds have caught up, a dataset takes nothing but their messages. [Resends](../resends.md) has the options and the costs.

**Tests.** `RestoreSchedulesTest.nothingIsSavedBeneathTheMessagesThatFeedsSendAgain` failed in all ten schedules with the rule switched off. Those took too long, so they were cut to five shorter ones. The group's two then drew no served restore, so each schedule now goes on until it has had one. `SlowRestoreIT.nothingIsTakenThatAResentMessageWouldLandOn` replaces the expected failure,
and `theLogRefusesAWriterThatHasNotHeardUntilTheFeedIsGivenUp` and `LostOffsetsTest.aNodeThatHasMissedARestoreTakesNoPlainWrite` cover the log nodes. The last two were not seen failing.
