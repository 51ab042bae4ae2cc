# H1928: a region whose disks hung blocked every push, and was called healthy

**Found by** a tester, a model.

**How it showed.** While the syncs of the east's servers hung, a push of 50 rows was served nowhere for 140 s.

**Cause.** A region was impaired only if most of its servers were down or out of room. Nothing noticed a disk that neither works nor fails.

**Fix.** `HungJobs` finds a job of any of a server's pools that has stayed in the kernel for a minute with almost no CPU, so it covers syncs, reads and writes alike. That server reports `disk_hangs`, isn't `/ready`, and is
named among the status's troubles. If that leaves a partition too few replicas to take a push, `Progress` marks the region impaired. That flag is not new, so nothing stored changes. A controller of 0.6.0 ignores the report's field.

| Option | Why not |
|---|---|
| Time the syncs | It misses a frozen file system and hung reads |
| Let the controller time a push that other regions have ready | A large base shows no progress while it is indexed |
| 30 s in place of a minute | The sync of a large index on a slow disk may take that long, on all servers at once |

**Cost.** A push still waits about a minute. A disk whose calls crawl but end keeps its veto, since it makes progress. One hung server's replicas are not moved for that alone.

**Tests.** `ControllerTest.aRegionWhoseDisksHangLosesItsVetoUntilTheyAreBack` failed with the fix taken out. `HungJobsTest` tests the new class.

**Script.** `hung_disks_in_one_region_block_every_push.py` showed the bug before. After the fix the push was served in 64 s, and in 68 s with `SERVERS=1`, and the status said `east impaired`. The control passed.
A copy that looked further saw the server named, its `/ready` at 503, and the region healthy and ready 6 s after the disks were back. I did not run a growth or a trim beside hung disks.
