# W816: an embedded get was older than the row that a scan had just given

**Found by** a tester, a model, in 4 of 40 gets.

**Cause.** A busy replica shows writes up to 200 ms late. A listener's changes raise the position that gets must reach, and a scan didn't.

**Fix.** A scan raises it too.

**Cost.** None.

**Test.** `EmbeddedAnswersIT.aGetIsNoOlderThanAScannedRow`, which failed before the fix. The simulation did not show it.
