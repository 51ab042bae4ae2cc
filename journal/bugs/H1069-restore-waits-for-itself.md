# H1069: a restore into another dataset failed with "The feed waits for a restore"

**Found by** `ErasureModelIT`, with seed 3. No release had it.

**Cause.** The push of another dataset's backup notes its inputs and Spark's marks in the feeds. It did so in a restore too, which had paused those feeds.

**Fix.** A restore that takes the feeds back notes nothing, since they already have all that the backup says.

**Test.** `RepeatedRestoreIT`.

**Cost.** None.
