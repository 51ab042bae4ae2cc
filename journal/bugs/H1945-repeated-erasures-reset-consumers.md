# H1945: one erased key made later checkpoints reset consumers

**Found by** a tester, a model, on release 0.6.0, with `changes/one_erased_key_resets_at_each_checkpoint.py`.

**How it showed.** In a dataset with `--place-by`, a consumer that had been told of an erasure was reset by the next checkpoint.

**Cause.** A checkpoint or a rewrite copies the ledger into the stream. A consumer took each copy for a new erasure of a prefix, whose keys the new layer
may have left out.

**Fix.** The replica that stores an erasure looks in its index for the same one, and notes the earlier offset. A consumer that has passed that offset gets
only the id again. If compaction may have hidden the earlier entry from the consumer, the old rule holds. The report proposed that the controller mark its copies,
but it can't tell which erasures of a copy have reached the stream before.

The note is in the value of an entry that only had to exist, so release 0.6.0 stores it and passes it on unread.

**Test.** `ErasedChangesTest.aCopyOfAnErasureThatWasToldResetsNobody` failed before the fix.

**Cost.** 16 bytes for each repeated erasure in such a dataset's stream store. An embedded listener gets no swap for these repeats either. A consumer that has
not been told of a single key's erasure before a checkpoint is still reset, since that print looks like a prefix's.

**On real processes** the script showed the bug before the fix. After it, the script and its control passed.
