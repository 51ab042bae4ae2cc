# W36: dataset restore reported success over other settings

**Found by** a tester, a model.

**How it showed.** "Restored" over a dataset with another time to live, whose rows then expired.

**Cause.** Only the key and the order were compared.

**Fix.** A restore compares every setting before it changes anything, and names those that differ.

**Cost.** None.

**Test.** `BackupIT.aRestoreRefusesOtherSettingsAndGoesOnWithAHistoryOfTheFirstRelease`.

**Rerun.** Its script no longer shows it, in one run without its variants.
