# W16: after a restore, ingest counted its whole topic again

**Found by** a tester, a model.

**How it showed.** 100 views of each member became 200.

**Cause.** The default group is named after the dataset's id, which a restore makes anew, and the guard looked only for streamed
writes.

**Fix.** A group without offsets is refused over pushed rows if an earlier dataset of the name has a group in the topic, which the
message names, or if rows add or append and the push doesn't go by event times. The old group goes on with `--confirm`.

**Options.** Keeping the old id in the saved definition would miss older files, and datasets that are made by hand. Looking only
for the earlier group misses one that Kafka has forgotten.

**Cost.** A first `--add` feed over a push needs `--from-beginning`.

**Test.** `IngestPositionIT.aRestoredDatasetIsNotFedAgainUnasked`.

**Rerun.** Its script no longer shows it, in one run without its variants.
