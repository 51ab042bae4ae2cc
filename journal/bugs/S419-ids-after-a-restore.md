# S419: after a restore, additions with ids were taken for repeats

**Cause.** Replicas still remember the ids of the writes that a restore discards, and a feed's additions share their ids across epochs. No release had it.

**Options.** Replicas could forget all ids at a restore, but then a write that is retried across it would count twice. **Chosen:** each restore gives the dataset's feeds a new scope for such ids,
which later epochs keep. Writes outside feeds keep the fault, and the guide says so.

**Test.** `RestoreIT` now feeds with `--id`.
