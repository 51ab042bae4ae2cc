# S71: a repeated push evicted the version to roll back to

**Found by** a tester, a model, who used release 0.3.0 as a recommendations team would.

**How it showed.** A scheduler pushed one bad file twice. The two took both kept versions, and `rollback` exited with 0 and served the bad rows.

**Cause.** `--keep` counted activations, and a rollback went to whatever the last activation had replaced.

**Fix.** From format 4 on, the fold compares a push's rows with those of the served push. A repeat inherits its twin's way back, and both count
as one kept version (`KeptVersions`). The twin stays through the swap, and a controller retires it after a minute if it takes room beyond `--keep`.

**Options.**

| Option | Why not |
|---|---|
| Refuse the repeat, or make it do nothing | A retried job must succeed, and the same rows with a later cut rightly replace the writes in between |
| Twins need the same cut too | A retry with `now`, an age or the rewind has another cut, and is the usual case |
| Compare the manifests | Carried deletes lie under keys with the push's id, and a dictionary is trained on a sample. So the pusher sends a checksum of the rows alone. For a plain push that is the blocks' sum, which it has anyway |
| Compare with every kept version | A, B and A again is a choice, and B is its way back |

**What it would have broken.** A dataset that is pushed the same rows every night never evicts the version before, which would then keep the stream
for good. The checkpoints of earlier versions in [S72](S72-checkpoints-evict.md) cover that.

**Limits.** A compressed push is no twin of a plain one. Nor is one by a pusher of 0.3.0 that is compressed or carries deletes. If only the repeat's as-of time
was wrong, a rollback goes one push too far back, with all streamed writes on top; the same rows can then be pushed again with the right time.

**Cost.** A compressed push hashes each key and value once more. That was not timed. Until the twin is retired, replicas hold one base more than `--keep`.

**Test.** Three cases in `ReleasesTest`, which failed before, and `WayBackTest`.

**Rerun.** Its script no longer shows it, in one run.
