# W1906: an embedded reader's listener fell silent after a rollback

**Found by** a tester, a model, on release 0.6.0, with `changes/listener_falls_silent_after_a_rollback.py`.

**How it showed.** A reader had no room for a patch, which was then rolled back. Its gets followed the stream again, but its listener heard nothing more,
and the status had no trouble.

**Cause.** The listener was to go through the patch's keys, which the reader never held. Each step threw `UNAVAILABLE`, and that code was taken
for one that passes: it was retried for ever, unlogged and unreported.

**Fix.** No failure is trusted to pass.

- `ChangedKeys` can't tell what has changed if it lacks a patch that isn't served. That resets consumers as well as listeners.
- If a partition's keys can't be read five times in a row, for any cause, the listener gets a swap.
- Any five failed steps in a row are among the reader's troubles. That covers a reader whose version is no longer kept, a withdrawn right, and a
  listener that keeps throwing, all of which were silent.
- Damage in a rolled-back patch is blamed on that patch, and no longer on the served base. No test has this.

**The same kind elsewhere.** `RowChanges` now states what must be proven for a step to be harmless, and `ChangedRows` has a case for each `PushKind`, so a
new kind doesn't compile until it has been judged. Going through those found one step without a proof. A consumer that had all of a merge's
patches was moved on unasked, though a rewrite may have left an erased prefix's keys out of one. It is now reset. This was the lead in
W1840's row, and was not shown on real processes: a checkpoint or a rewritten base usually resets such a consumer first.

A hash of the whole dataset's state, less the fields that are known to be harmless, was considered for the token. It would have reset every
consumer at each move between gateways of two releases, and the fields that it adds never change.

**Tests.** The three of `CrampedListenerTest`, and `RowChangesTest.aMergeThatMayLackAnErasedPrefixsKeysResets`, failed before the fix.

**Cost.** In a dataset with `--place-by` and an erasure, a merge can cost a snapshot. So can a rollback that meets a replica which is being rebuilt.

**On real processes** the script showed the bug before the fix. After it, the script and its control passed.
