# H116: a server that restarted during a push served nothing until it had read that push again

**Found by** a tester, a model, with data of real size.

**How it showed.** A server with a current version of 15 MB and a running push of 13.5 GB was killed. All its replicas served again after 22.4 s, when it had read
11.9 GB. An ordinary restart took 2.5 s. Each figure is one run.

**Cause.** Opening read an unsealed base whole to find its last good block, on the few threads that also open the sealed ones. The seal then read it once more.

| Option | Result |
|---|---|
| Open unsealed bases last, on a thread of their own | Not built. The push would be as late, and read twice beside the returning traffic |
| One side file with the synced size and the keys' hashes | Not built. At 12 bytes a key, it is a third of a push of small rows, and opening would read it |
| **Two side files: `resume`, which opening reads, and `keys`, which only the seal reads** | Chosen. `resume` has 24 bytes for each 256 KiB. `keys` also replaces the notes that were kept on the heap |

Neither file is synced. A point is written only after the blocks that it names are synced, and the seal reads the blocks from the first note on that is
missing. Up to 64 MiB of each partition can follow its last point, which is gigabytes on a dense server. So opening checks 4 MiB of that, and the rest is fetched again.

Damage to the synced part is no longer found at the restart. As for a push without a restart, each entry's checksum and the scrubber find it.
A push that release 0.3.0 began has no side files, and is read once.

**Tests.** `BaseBoundsTest.anUnfinishedBaseIsResumedWithoutReadingWhatWasSynced`, and `aResumedBaseSealsWholeWhicheverFileLostItsEnd`.
