# W110: a push that overlaps another can forget an ordered delete (open)

**Found by** a tester, a model, who tried to break the fix of [W7](W7-push-revives-ordered-delete.md).

**How it showed.** Version 1 has a key at order 100, and a held push A lacks it. A delete at 50 thus counts only in A. B is sealed, and
then A and B are activated. A put at 20 is ignored under A, and revives the key under B, though neither push has it.

**Cause.** A push takes over the deletes of the version that is served at its seal, which need not be the one that it replaces. It takes a
delete that was late for that version. By the code, a rollback between the seal and the activation does the same.

**Options.** None was built, so no attempt has failed yet.

| Option | Why not |
|---|---|
| Abort a push if the version that it scanned has been replaced | On an ordered dataset, each overlap and each rollback would then discard the newest data, though almost none has such a delete |
| Scan the held pushes too | The servers must merge the scans, as a key may be in a push only once. It misses a push that is sealed later, and a rollback |
| Carry ignored deletes too | The most promising, as it depends on no other version. It changes what every push does with a late write, and the models of all checkers with it |

**Test.** `OverlappingPushesTest.aPushHasTheDeletesOfOneThatIsActivatedAfterItsSeal` is expected to fail. The test beside it is its control.
