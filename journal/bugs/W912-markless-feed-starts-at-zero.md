# W912: a backup's feed without marks started at offset 0

**Found.** The fix of W640 brought it, and a testing model found it before any release had it. Ten additions read 20.

**Cause.** A refused command leaves its feed registered, and so does a restore whose backup lacks the feed. The next restore took that for a feed which had run and sent nothing.

**Fix.** Such a feed counts as absent from the backup. Only a feed with marks vouches for the partitions that have none.

**Test.** `FeedRewindTest.aFeedWithoutMarksSaysNothingOfWhereItsTopicBegins`.

**Cost.** None.
