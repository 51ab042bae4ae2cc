# S1605: after a restore, resent messages land on top of later writes (open)

**Found by** a tester, a model.

**How it showed.** A write and a patch came after "writes and patches from now on are kept". The feeds then sent their messages since the backup again. An old put replaced the write, and an old addition counted over the patch, which had it already.
The manual had told users to start corrected jobs right after that line.

**Cause.** The stream's order is that of arrival, and a restore makes its feeds lag by the backup's age. Release 0.5.0 sent the messages again in the same order.

**A wrong verdict.** It was first called a limit, like a feed that lags. A reviewer, a model, showed that it is none: Tarn has each feed's marks from before the restore, so it can tell a resent message from a new one.

**The cure to build.** None of it is built or measured.

1. When the feeds go back, keep their marks from the hold as a set with an [origin](../origins.md), as `SiblingMarks` does. A resent message is then stored as a repeat of that origin. Every patch or push whose cut is past the hold gets the origin,
   and so ignores the message, while the restored rows take it. That needs the old and the new positions to be comparable, which holds only if the backup is of the same dataset, epoch and round.
2. A plain write needs more, since the resent message belongs before it. Replicas could hold a key's writes from after the cut apart until the marks have passed those of the hold, or drop a resent put of a key that has been put or deleted since the cut.
3. Where the positions can't be compared, refuse patches and pushes until the feeds are back at their marks, with a confirmation for a file feed whose runs will never be written again.

**Until then.** The announcement and the guide say what happens, and when to write such keys.

**Test.** `SlowRestoreIT.aResentMessageDoesNotCountOverAPatchThatHasIt` is expected to fail. It covers the patch. The tester's script also shows the put.
