# S1605: after a restore, resent messages land on top of later writes (a limit)

**Found by** a tester, a model.

**How it showed.** A write and a patch came after "writes and patches from now on are kept". The feeds then sent their messages since the backup again. An old put replaced the write, and an old addition counted over the patch, which had it already.
The manual had told users to start corrected jobs right after that line.

**Cause.** The stream's order is that of arrival, and a restore makes its feeds lag by the backup's age. Release 0.5.0 sent the messages again in the same order.

**Why no rule was added.** Two were weighed, and neither was built. Refusing patches and writes until the feeds have caught up would stop all writers, and Tarn can't know when the runs of a file feed have all been written again.
Laying the resent messages beneath the cut would need their old place in the stream, which a message has lost once it is read from its source again.

**What changed.** The announcement, the guide and the page of promises now say it, and say when to write such keys. The behaviour that the tester's script shows is unchanged.

**Test.** `SlowRestoreIT.resentMessagesLandOnTopOfAPatchAndTheRestoreSaysSo` tests the stated behaviour, and that a patch holds once the feed has caught up.
