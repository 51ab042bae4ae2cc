# W416: after the ledger lost its end, a new erasure counted as purged at once

An erasure's number is its place in the ledger. An independent tester (a model) rolled the log's disk back, so a new erasure got a number that the control state already called purged.

A controller now skips past the highest number that the state names, and saves the erasure again. `ErasureIT.aLedgerThatHasLostItsEndGivesNoPurgedNumberAgain` covers it.
