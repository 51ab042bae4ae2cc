# W554: a key whose erasure was lost read as only some of its layers

An independent checker (a model) found it in its records of requests. The key read as the row beneath its patch, or as its additions without its pushed row.

**Cause.** A rewrite had dropped the key from one layer, and the loss then took the erasure that hid the others.

**Fix.** See H521 and W670.

**Test.** Those of H521 and W670.

**Cost.** See those.

**Limits.** If the ledger and every answering replica have lost the erasure, while the rewritten base has survived, streamed additions still show without their row.
