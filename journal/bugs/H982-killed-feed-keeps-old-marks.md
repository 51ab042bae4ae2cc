# H982: after a restore, a feed that was once killed asked for expired messages

**Found by** a tester, a model, who tried to break the fix of H686.

**How it showed.** The backup had all messages of a quiet partition, yet the feed stopped because they had expired.

**Cause.** A new process passed its marks on without a leader's epoch, so they lay below the old marks and moved none.

**Fix.** It takes the epoch from the group's offset.

**Cost.** None.

**Test.** `RestartedIngestIT.aRestoreNeedsNoMessageThatAKilledProcessHasSaved`, which failed before the fix.
