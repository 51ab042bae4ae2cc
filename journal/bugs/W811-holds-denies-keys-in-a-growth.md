# W811: `EmbeddedReader.holds` denied keys during a growth

**Found by** a tester, a model. A reader of all partitions said that it held 241 of 1,000 keys.

**Cause.** It placed the key by the new count, and looked for that partition among the old ones.

**Fix.** It asks `Serving.holder`, as reads do.

**Cost.** None.

**Test.** `EmbeddedAnswersTest.itHoldsItsKeysThroughoutAGrowth`, which failed before the fix.
