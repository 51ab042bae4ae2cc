# H331: small datasets could leave a large one no cache

**Found by** a tester, a model. With limits of 680 and 790 MB and a heap of 300 MB, the cache was 0 in every sample, while 100 to 230 MB were read directly.

**Cause.** Whole datasets are mapped from the smallest on, and may count on memory that the heap has not taken yet. The cache got what they left
of a smaller figure, which was often nothing. The same can happen at any size. The tester's run was not repeated.

**Cure.** Once anything doesn't fit, the values that are mapped leave the cache a quarter of the memory beside the indexes. Reads are uneven, so a
cache's first bytes save far more reads than a mapped file's last. The quarter is chosen, not measured.

The cache still gives way to everything else that the process holds. A limit of 680 MB leaves only 55 MB beside such a heap and the reserves.

**Test.** `MemoryPlanTest`.
