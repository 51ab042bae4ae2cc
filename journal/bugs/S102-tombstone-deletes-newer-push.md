# S102: an old tombstone deleted a newer pushed row

**Found by** a tester, a model. Its cause, the options and the fix are in [W115](W115-row-after-tombstone-ignored.md), as they are of one kind.
