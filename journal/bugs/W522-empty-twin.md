# W522: an embedded reader of 0.3.0 called every key of a restored dataset absent

**Found by** an independent tester (a model). No release had it.

**Cause.** Such a reader is kept from a version that it would misread by naming a push that no server has. But an empty partition of a push is whole without any server, and a backup of expiring rows has only deltas.

**Fix.** No partition of that stand-in ends at offset 0. This also covers patches, labels and groups. `LastReleasesStateTest` tests it.
