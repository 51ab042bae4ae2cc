# H377: two faults in pushing a backup, since its deltas became a layer

**Found by** `BackupIT`. No release had them.

- The keys that a backup has only as deltas weren't counted, so a far shorter push over them needed no `--confirm`. The seal now names their number.
- A backup with duration keys was refused, because the entries with its marks were checked as if they had a key.
