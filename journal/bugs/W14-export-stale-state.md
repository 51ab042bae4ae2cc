# W14: an export and dataset save took an old control state for current

**Found by** a tester, a model.

**How it showed.** With the default region cut off, an export gave the version before, and `dataset save` omitted a dataset.

**Cause.** Both took the first state that any server gave.

**Fix.** Both wait for a state that is proven current. Failing that they take the newest of all regions' servers, and say so. Its
age is in the export's lag, and `dataset save` exits with 1 if most regions didn't answer.

**Options.** Refusing without proof would end the runbook's way back from a lost log.

**Cost.** About a second, and 8 s with the controllers down.

**Test.** `BackupIT.aRegionThatIsAloneSaysHowOldItsBackupMayBe`.

**Rerun.** Its script no longer shows it, in one run without its variants.
