# W2: one thread got another key's value

**Found by** a tester, a model.

**How it showed.** After an interrupted get, its thread reused the array, and a second thread that shared the hot key's answer got
the new key's value.

**Cause.** A read kept its caller's array, and read it again for each retry.

**Fix.** `RawDataset` and `RecordDataset` copy keys as they are given.

**Options.** Cancelling at an interrupt leaves the same hole for any future that times out.

**Cost.** A copy of each key.

**Test.** `CallersTest.aKeyThatIsUsedAgainChangesNoRead`.

**Rerun.** Its script no longer shows it, in one run without its variants.
