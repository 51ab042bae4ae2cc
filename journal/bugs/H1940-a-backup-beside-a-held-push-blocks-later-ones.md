# H1940: a dataset that was made from a backup beside a held push refused all later backups

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** The later backup was refused for its history of schemas. The advised `tarn dataset restore` exited with 0 and changed nothing.

**Cause.** `Definitions.restore` passed over a schema whose text the dataset had, though only the later backup showed it.

**Fix.** It shows that schema, so the advice works.

**Test.** `DefinitionsIT.itShowsASchemaThatAnEarlierBackupHadOnlyFromAHeldPush`.

**Cost.** None. A restored schema that is unshown still can't be dropped, since values of an old backup may name it.

**Runs.** The script showed the bug on 0.6.0. With the fix it and its control passed.
