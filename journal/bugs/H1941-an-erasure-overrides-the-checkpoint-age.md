# H1941: one erasure makes a dataset ignore `--checkpoint`

**Open.** A tester, a model, found it on release 0.6.0, with `month/erasure_overrides_the_checkpoint_age.py`.

**How it showed.** With `--checkpoint 1h --purge-within 60s` and one erased key, a push of data that was 78 s old was refused. The message named neither
a checkpoint nor an erasure.

**Cause.** `DatasetSettings.checkpointMs` caps the age at a quarter of `--purge-within` once the dataset has a ledger, even after the purge has ended.

**Why it is open.** No fix was tried, for lack of time. The tester proposed to apply the cap only while an erasure awaits its purge.

**Test.** `CheckpointerTest.anErasureThatHasBeenPurgedLeavesTheCheckpointAgeAlone` is expected to fail. It shows that a checkpoint is due after a minute
instead of an hour, and doesn't go on to the refused push.
