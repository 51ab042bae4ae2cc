# W911: a new group took over the restored feed of a retired one

**Found.** The fix of W640 brought it, and a testing model found it before any release had it. It counted everything since that group had stopped, and 35 additions read 60.

**Cause.** A retired group never claims its feed, and the claimed one was not considered.

**Fix.** No feed passes on while another of the same source is claimed, or once a later push is served.

**Test.** `FeedIdentityTest.aGroupThatHadEndedBeforeTheBackupIsNotContinued` and `noFeedPassesOnOverALaterPush`.

**Cost.** None.
