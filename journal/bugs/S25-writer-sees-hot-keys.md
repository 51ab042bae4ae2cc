# S25: a writer saw the keys that others read

**Found by** a tester, a model.

**How it showed.** `tarn status` gave a user with only `--write` the dataset's hottest keys.

**Cause.** One test of rights covered all that may quote a dataset, and a pusher must see why its push failed.

**Fix.** Hot keys need the read right, also for a user who may write to every dataset.

**Test.** `RedactionTest`.

**Rerun.** Its script no longer shows it, in one run at 0a32bc90.
