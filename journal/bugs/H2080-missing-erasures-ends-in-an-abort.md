# H2080: `--confirm=missing-erasures` ended in an abort

**Found by** a tester, a model, from reading the fix of [S1971](S1971-erasure-during-a-load.md), which caused it. No release has it.

**Cause.** A push whose user couldn't read the exported dataset's ledger said that it knew none of it. The new check then took all its erasures for later ones.

**Fix.** With that confirmation, the seal doesn't name a ledger that was not read.

**Cost.** Without it, a Spark job whose user can't read such a ledger is now aborted, where 0.6.0 served it unchecked.

**Test.** `SecurityIT.aWriterWhoCannotReadALedgerMayConfirmThatItsPushGoesWithout`.
