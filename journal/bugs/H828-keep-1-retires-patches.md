# H828: with --keep 1, a patch could be undone for only a minute

A tester, which was a model, found it on release 0.4.0.

**How it showed.** 90 s after a dataset's only patch, `tarn rollback` was refused.

**Cause.** The controller retired every replaced version, even one of the served full push.

**Fix.** Without `--retire-after`, it stops once all kept versions have the same full push.

**Test.** `ReleasesTest.aDatasetThatKeepsOnePushCanStillUndoItsPatch`.

**Cost.** None.
