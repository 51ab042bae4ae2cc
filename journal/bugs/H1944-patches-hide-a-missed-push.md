# H1944: hourly patches hide a dead nightly job from `TarnPushMissed`

**Open.** A tester, a model, found it on release 0.6.0, with `month/patches_hide_a_missed_nightly_push.py`.

**How it showed.** With no full push, `tarn_dataset_last_pushed_version` went from 1 to 3 over two patches. The alert fires only if that metric stands still for 26 hours.

**Cause.** `DatasetMeters.Figures.lastPushedVersion` leaves out only checkpoints.

**Why it is open.** No fix was tried, for lack of time. If the metric counts only full pushes, patches need a metric and an alert of their own.

**Test.** `ReleasesTest.aPatchIsNoSignThatTheFullPushHasRun` is expected to fail. It reads the metric, and doesn't run Prometheus.
