# H827: a server that missed the change to a smaller growth never got ready

**Found by** a tester, a model. Pushes then waited for its region.

**Cause.** A store that had given up keys for the larger growth was rebuilt only while the smaller one still ran. After that it looked like a store that is ahead of an old state.

**Fix.** One rule replaces that: a store is rebuilt if it has given up more keys than a state says which is newer than the disk.

**Cost.** None.

**Test.** `GrowthTest.aServerMayMissTheChangeToASmallerOne`, which failed before the fix.
