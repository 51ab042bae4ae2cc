# H1939: a dataset's admin couldn't restore it after deleting it, if it had an erasure

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** The restore asked for the read right on all datasets, and left an empty dataset.

**Cause.** Rights go by names, and neither controllers nor log nodes found a name for a deleted dataset's id, though its ledger stays.

**Fix.** `OtherLedgers.nameOf` gives the name that the ledger was left under. Log nodes use it only for the ledger's topic.

**Test.** `SecurityIT.aDatasetsOwnAdminRestoresItUnderAQuotaAndAfterItsDeletion`.

**Cost.** A right on a name now covers the ledgers of deleted datasets with that name. Those hold prints of keys, and no rows.

**Runs.** The script showed the bug on 0.6.0. With the fix it and its control passed.
