# S910: a group with other rules took the feed of a backup of 0.4.0

**Found.** The fix of W640 brought it, and a testing model found it before any release had it. Both groups missed messages, and 15 additions read 10.

**Cause.** A feed of 0.4.0 records no rules, and passed to any group of its topic. Its own group then began a new feed at offsets past the backup.

**Fix.** Such a feed passes only between default groups. A feed that has passed on keeps its former name, and that group is refused.

**Test.** `FeedIdentityTest.aGroupWhoseFeedHasPassedOnStops`, and the tester's script for the default groups.

**Cost.** None.
