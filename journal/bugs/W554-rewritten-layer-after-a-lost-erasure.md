# W554: a key whose erasure was lost read as only some of its layers

An independent checker (a model) found it in its records of requests. The key read as the row beneath its patch, or as its additions without its pushed row.

**Cause.** A rewrite had dropped the key from one layer, and the loss then took the erasure that hid the others.

**Fix.** H521 and W670 describe the first part. That left the case in which the ledger and every replica have lost the erasure, while the rewrite has survived. A rewrite now stores the erasures in its own topic, after its rows, and `accept-loss` reads them from there too.

**Test.** Those of H521 and W670, and `LostErasuresTest.aRewriteKeepsTheErasuresOfTheRowsThatItLacks`, which failed before the second part.

**Cost.** A rewrite is about 20 bytes larger for each erased key.

**Limits.** A rewrite of release 0.4.0 has no such list, and neither has a user's push or a checkpoint. Those rely on the copy in the stream that precedes them.
