# W58: a replaced delete outlasted a push, if batched

**Found by** a tester, a model: one that tested this release's backups and ordered deletes.

**How it showed.** After a delete, a put and an addition in one request, and a push, a put of a lower order was ignored. A second
apart, it counted.

**Cause.** A put dropped the delete's order only where its delta was stored as a plain row.

**Fix.** A put that doesn't expire always drops it.

**Cost.** None.

**Test.** `MergedRowsTest.aPushRevivesNoDeletedKeyByAnOlderPut`.

**Rerun.** Its script no longer shows it, in one run without its variants.
