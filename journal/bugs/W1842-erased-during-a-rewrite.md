# W1842: a rewrite left out keys that were erased while it ran

**Found by** a tester, a model, with the script `trials/bugs/W1842-*.py`.

**How it showed.** A consumer of changes that was away during a growth kept all 400 rows that were erased meanwhile, with no reset. By reading, a lagging replica could also answer "absent" from the rewrite without the erasure's position, so that
another lagging replica could show the row to the same session again. That part is in 0.5.0 too, and was not shown.

**Cause.** A full push's rewrite left out every erasure that its writer knew while it copied. Readers take its `min_position` as the bound on what it lacks, and those erasures lay past it.

**Fix.** A rewrite leaves out nothing that was first erased past that position. The stream has only an erasure's latest offset, so for a row with a later one the ledger says whether its number is covered, as it always did for a patch.
Asking the ledger for every full push would have been simpler, but each partition would then read all of it. Raising the position at the seal would have made replicas wait after a plain growth.

**Tests.** `ErasedChangesTest.prefixesAreErasedWhileTheirPushIsRewritten` failed before the fix, with and without an earlier erasure. It also counts the rewrite's rows.
