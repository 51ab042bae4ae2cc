# S1600: a restore replaced a push that was served during its load

**Found by** a tester, a model, before the new restore was released.

**How it showed.** A nightly push as of midnight began after the restore's cut, was served, and exited with 0. The restore then replaced it, and retired its version.

**Cause.** The rule of [S1501](S1501-restore-drops-a-later-patch.md) covered only patches. For ordinary pushes it is right that newer data replaces older data, but a restore's rows are older than its cut says.

**Fix.** One rule aborts any push or patch that the loading restore would drop, at the moment when it is about to be served or tried. One that is being written or is held stays, since the restore may yet be undone.
Undoing the restore instead would let a routine job cancel a repair.

**Tests.** `RestoreRulesTest.anOlderPushIsAbortedInPlaceOfBeingServedAndThenReplaced` and `soIsAGroupsRollout`.
