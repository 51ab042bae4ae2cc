# S895: the advised `--take-over` named unrelated datasets' ledgers together

A tester (a model) found it while trying to break the fixes of erasures. Run as printed, it erased a live row.

**Cause.** The refusal joined all doubtful ledgers into one command.

**Fix.** Each ledger gets its own pair of commands.

**Test.** `ErasuresTest.eachDoubtfulLedgerGetsItsOwnCommand`.

**Cost.** None.
