# S440, H441, W442: three faults of generations

**Found by** a review of the code. No release had them.

- **S440.** If a loss reached back past the trim, a rebuilt replica opened its cursor at the lost offset before the generation was recorded, waited there, and so skipped the first new writes.
  A cursor now fails while a loss has no generation, and once its start stands for another offset.
- **H441.** A log that was then trimmed to the generation's start seemed to lack records. Its start is now the position after the last trimmed record.
- **W442.** Writers of 0.3.0 weren't refused. After a push they were told that their writes had failed, though those counted. The state that they get now has a fault that keeps them out.

**Tests.** `AcceptedLossTest.aLossThatPassesTheTrimHidesNoLaterWriteAndIsNoFault` and `LastReleasesStateTest`.
They failed for H441 and W442. The simulation doesn't show S440, so `PositionedLogTest` has a log that waits as Kafka's does.
