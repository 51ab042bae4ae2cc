# S600: a restore erased rows because an unrelated dataset once had the name

A tester (a model) found it in release 0.4.0, with a script on real processes. Three keys of the backup were absent after a restore that reported success.

**Cause.** Ledgers were chosen by name and by the order of deletions, and a live source had no place in that order.

**Fix.** Only the dataset id in an export brings a ledger without asking. A ledger that shares just a name stops the load if it has keys that the target lacks, until an operator runs `tarn erase --take-over` or `--leave`.

**Test.** `InheritedErasuresIT.aNameAloneNeitherErasesNorForgets`, which takes both ways on.

**Cost.** A second restore of one backup asks about the erasures that were made between the two restores, if the dataset was deleted in between.
