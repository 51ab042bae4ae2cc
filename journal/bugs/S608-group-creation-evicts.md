# S608: creating a group evicted each member's previous push

A tester, which was a model, found it on release 0.4.0.

**How it showed.** After two pushes, `group create` and `group delete`, no rollback reached the first push.

**Cause.** The group's first version counted as a push of its own, though it had the same rows.

**Fix.** That version takes over the place and the way back of the one that it copies, and counts as its twin. See S607.

**Test.** `KeptVersionsTest.creatingAGroupEvictsNothing`.

**Cost.** None.
