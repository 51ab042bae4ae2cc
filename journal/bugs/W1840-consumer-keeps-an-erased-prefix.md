# W1840 and W1841: a consumer kept the rows of an erased prefix

**Found by** a tester, a model, by reading and then with the scripts `trials/bugs/W1840-*.py` and `W1841-*.py`. No release had either.

**How it showed.** A consumer of changes kept an erased prefix's rows for good, with no reset. The erasure names only a hash, so the server seeks the keys in the served layers, and must reset the consumer if those may have left them out.

**Cause.** Two tests for "may have left them out" looked at too little.

- W1840. The server compared the erasure's offset with the layers' `min_position`. But compaction drops an erasure's entry once it is repeated, and the repeat lay above that position.
- W1841. A rolled-back patch is not searched, and the consumer loses its rows by going through its keys. Only the client asked whether a rewrite had taken keys out meanwhile, and its state may be old. It also didn't ask of a patch
  that was served again, or merged.

**Fix.** The cursor notes the stretch in which compaction has dropped entries, and an erasure there counts as if it lay at the start. The server resets a consumer that has yet to go through a rewritten patch, unless that is part of its snapshot.
The client still judges a merge, since any state that has the merge also has the rewrite before it.

Two simpler rules were dropped. Comparing the cursor with `min_position` misses a consumer that passes that position while the rewrite still runs. Dating the patch's rewrite against the snapshot's start could reset a long snapshot at every checkpoint.

**Tests.** `ErasedChangesTest` failed for both before the fix. Its third case checks that a consumer which keeps up is spared the reset. No test has the merge.
