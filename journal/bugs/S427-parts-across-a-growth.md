# S427: an export's parts from both sides of a growth lacked rows

**Cause.** A part took the partitions modulo the number of parts, so a growth could move keys to another part. No release had it.

**Fix.** Parts go by the smallest number of partitions that the dataset can have had and that suffices for them. Those of a grown dataset may thus differ twofold in size.

**Test.** `PartNumberTest`.
