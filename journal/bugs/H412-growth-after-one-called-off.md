# H412: after a growth was called off, a smaller one never ended

**Found by** an independent test. No release had it.

**Cause.** A new partition's folder outlived the first growth, with its note that it keeps the keys of three doublings. Under one doubling it rightly refused to serve, and nothing fetched it anew.

**Options.** Deleting the folders when a growth is called off would miss a server that is down through both commands. **Chosen:** a new partition whose note is past the running growth rebuilds its stream. `GrowthTest` has the case.
