# S607: a repeated push evicted the good one

A tester, which was a model, found it on release 0.4.0.

**How it showed.** A bad push ran twice, over a patch, in a group or after a group, or a restore ran twice. The good version was gone, and rollbacks served the bad rows.

**Cause.** "The same push" had five definitions. The test for a repeat gave up on any version with patches or a group, and on restores.

**Fix.** `Succession` decides once, for all members of a group, how a version follows the one before. Only other fully pushed rows take a place in `--keep`, and `Version.place` records it. A repeat's rollback leads past the patches to the previous push. A restore also has a checksum of its backup's deltas. If a repeat drops patches or discards writes, the version that it replaced stays for `--to`.

The rows' checksum is now the same with and without compression (S71), and covers rows that the pusher leaves out as erased. Otherwise an erasure between two runs made the second a new push.

**Test.** `KeptVersionsTest`, `WayBackTest.aRepeatIsKnownWhateverItsCompressionAndErasures` and `WayBackIT.aRepeatedRestoreOfDeletesCanBeRolledBack`.

**Cost.** New state fields, from control format 5 on. Repeats that drop patches, and repeated restores, can keep up to two more bases than `--keep`. See S993 for the pushes of 0.4.0.
