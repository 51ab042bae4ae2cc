# W981: turning compaction off hid the updates that it had dropped

**Found by** a tester, a model, who tried to break the fix of W646.

**How it showed.** A feed that had stopped went on with exit 0, and a sum of 7002 read 2.

**Cause.** The same as that of S1023.

**Fix.** A feed remembers that its topic was compacted.

**Cost.** See S1023.

**Test.** `CompactionTest.settingsThatWereChangedAfterACompactionDoNotHideIt`, which failed before the fix.
