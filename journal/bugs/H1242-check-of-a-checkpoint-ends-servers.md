# H1242: the check of a checkpoint ended all servers of a grown row

**Found by** a tester, a model, on real processes. A row of 60 MB ran servers of 256 MiB out of heap at each checkpoint. So did `tarn verify` and `tarn export`, and eight such rows on 1 GiB.

**Cause.** Only gets bounded a merge by the heap, and took turns.

**Fix.** Checks and scans merge large rows one at a time (`LargeMerges`). Scans have a get's bound, so an export names such a key, and `verify` names the replica as unchecked.

**Test.** `SmallHeapTest`.

**Cost.** Of a row that takes over a 32nd of the heap, the check sees only that the checkpoint has it. Gets and scans still don't share one budget.
