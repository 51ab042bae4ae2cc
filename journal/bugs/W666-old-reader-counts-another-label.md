# W666: an embedded reader of 0.3.0 applied another label's writes, and kept them after its upgrade

**Found by** a tester, a model.

**Cause.** Release 0.3.0 ignores a write's label, and the servers stopped its feed only for labelled versions. A newer reader then trusted the deltas that it found.

**Fix.** Programs of 0.3.0 are [refused](../old-programs.md#refusing-030). No folder says which release folded it, so every embedded reader folds its deltas again once, from its own stream store, into `deltas-3`.
Servers keep theirs, since none of 0.3.0 could run in format 4.

**Cost.** A reader's first start on this release takes as long as that fold.

**Test.** `RollingUpgradeIT` opens the last release's folder. `trials/bugs/W666-old-readers-folder.py` has the real case.
