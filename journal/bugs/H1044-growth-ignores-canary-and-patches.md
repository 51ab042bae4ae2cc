# H1044: reads moved to new partitions that lacked a canary or a patch

A model found it by reading the code, and a test then showed it.

**How it showed.** A growth went on although no new partition had loaded the canary's base.

**Cause.** `Progress.hasGrown` asked only for the full pushes of the kept versions.

**Fix.** It asks for their patches and the canary too.

**Test.** `GrowthReadinessTest`, both of whose cases failed before.

**Cost.** A growth waits for those layers.
