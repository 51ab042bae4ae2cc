# W25: getAllAsync answered for the list's later keys

**Found by** a tester, a model.

**How it showed.** Reads of k0 to k9 all gave k9's value, on a client that was still starting.

**Cause.** The list was read again once the routing map had come.

**Fix.** It is copied, with its keys (W2).

**Cost.** As W2.

**Test.** `CallersTest.aListThatIsUsedAgainChangesNoRead`.

**Rerun.** Its script no longer shows it, in one run without its variants.
