# H892: the advice for a backup whose erasures don't fit led nowhere

A tester (a model) found it while trying to break the fixes of erasures. After `--leave`, the restore was refused again.

**Cause.** The backup's own list of erasures was applied whatever the operator had decided.

**Fix.** A list that doesn't fit is passed over after `--leave` or `--confirm=missing-erasures`.

**Test.** `InheritedErasuresIT.erasuresThatDoNotFitCanBeLeft`.

**Cost.** None.
