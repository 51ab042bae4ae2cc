# H102: an accepted loss took away the version to roll back to

**Found by** a tester, a model, who tried to break the fix of W50.

**How it showed.** After a push, its checkpoint, a bad push and `accept-loss`, only the bad push was kept, and the rollback was refused.

**Cause.** The acceptance gave up every checkpoint of an earlier push, even where no version beneath it was left. That dates from when a
checkpoint needed later writes.

**Fix.** Such a checkpoint stays, as the current one does. The fold marks those that begin in control format 3 (`Push.snapshot`).

**Options.** Keeping all would give wrong answers after a rollback, so two kinds still go. One of release 0.2.0 lacks keys whose later writes
may be lost. One with writes from after the served cut may have a lost addition, which gets written back and would then count twice.
A rollback to either is rightly refused, as the manual says.

**Cost.** A field in the state of format 3, which no release has yet.

**Test.** `ReleasesTest.anAcceptedLossKeepsTheCheckpointThatIsTheOnlyWayBack`, which failed before.
`ControlFoldTest.anAcceptedLossKeepsAnEarlierCheckpointOnlyIfItsWritesCantChange` has the two kinds that go.

## A checkpoint with writes from after the served cut

A checkpoint of format 5 records where its rows end, and so gets [origins](../origins.md), by which a write that is sent again counts once over it. It now stays, unless a feed's marks are lost too.
One of 0.4.0 still goes, since nothing says which writes it has. The test is `OriginsTest.theCheckpointToRollBackToStaysThoughItHasLostWrites`.
