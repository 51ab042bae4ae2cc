# S996: a `--batch` backup of release 0.4.0 brought erased keys back

A tester (a model) found it, with a script on real processes.

**Cause.** Such a file doesn't name its dataset, and only loads of plain rows looked their keys up in the ledgers that may apply.

**Fix.** A backup's keys are looked up too, before a restore stops any feed.

**Test.** `InheritedErasuresIT.aBackupThatDoesNotNameItsDatasetStopsAtAnErasedKey`.

**Cost.** Such a backup is read once more by a push, and twice more by a restore, if a ledger may apply.
