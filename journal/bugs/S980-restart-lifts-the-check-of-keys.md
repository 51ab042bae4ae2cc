# S980: a restart lifted the stop at keys that are not the rows'

**Found by** a tester, a model, in release 0.4.0.

**How it showed.** The feed stopped at a tombstone with the key `member:b`. Started again, it deleted that key, and the row `b` stayed.

**Cause.** Only the process remembered such keys, and a new one looked only near the tombstone.

**Fix.** The feed records it in the control state. If no message nearby has the key columns, a process also looks at both ends of every partition.

**Cost.** Feeds have a new field, and the first such key needs the controllers. A process whose values lack the key columns reads up to 1,000 messages of each partition once.

**Test.** `RestartedIngestIT`, whose two cases of this failed before the fix.
