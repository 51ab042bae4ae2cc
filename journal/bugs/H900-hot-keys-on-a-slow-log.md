# H900: on a slow log, writers of the same keys made each other's writes fail

**Found by** a tester, a model.

**How it showed.** With syncs of 500 ms and three gateways on the same keys, 14 to 25% of writes failed, and none on 0.4.0.

**Cause.** By reading, the fix of S615 assumed prompt answers. A batch that was appended but not answered in time was put off when it came again. A turn ended before the next attempt, and a late answer spoiled the writer's figure of the time.

**Fix.** A repeat passes. A batch that has been overtaken for 2 s gets its turn, which lasts 3 s. A writer keeps its better reading of the time.

**Cost.** A leader remembers keys for 6 s.

**Test.** `WriteOrderTest.onASlowLogARepeatPassesAndAnOldBatchGetsItsTurnAtOnce`.
