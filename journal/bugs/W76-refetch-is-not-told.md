# W76: an embedded reader's listener wasn't told that its stream was fetched again

**Found by** a tester, a model.

**How it showed.** After the upgrade a row's default changed from 0 to 100 in reads, and the listener's copy kept 0.

**Cause.** A new store was taken to have the same rows, as it has after damage. The fix of W57 made one that doesn't.

**Fix.** Any new stream store is told as a swap.

**Options.** Telling only those that replace a store of an earlier release would need a second notion of sameness, for a rare
event.

**Cost.** A listener scans again after each repair of damage to a stream.

**Test.** `EmbeddedTest.damageThatOnlyAListenerMeetsIsRepaired` now asks for that swap, and failed before.
