# H413: a grown dataset's own backup no longer named its writes

**Found by** an independent test. The push was refused under additions, and with `--confirm` it counted some twice. No release had it.

**Cause.** Partitions that share one of the stream's are scanned at different positions, so no one cut fits them.

**Options.** Holding all of them at one position would need up to 64 scans to run together, and can't work for an export in parts. **Chosen:** the push keeps a cut for each partition of the rows, and its own cut is the highest of them.
`GrowthIT` pushes such a backup under additions.
