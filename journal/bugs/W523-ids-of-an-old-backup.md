# W523: after a restore of a backup of 0.3.0, a retried write that it had counted twice

**Found by** an independent tester (a model). No release had it.

**Cause.** That backup names no positions, so the restore took the whole stream for discarded.

**Fix.** The controller finds the position of the time before which the backup has every write. Nothing tells whether it has a write that was saved while the export ran. Such a write counts as discarded, so that none is dropped,
and the guide says so. `ExportedEventsTest` tests it.
