# H1927: an unreadable sector was never repaired, and stopped its neighbours' rebuilds

**Found by** a tester, a model.

**How it showed.** Reads of 4 KiB in one base failed with EIO. Two emptied neighbours stopped at that sector, though the log had all the data.

**Cause.** An EIO counted as a passing failure, so the base stayed listed as whole. The puller chose by probes alone, and so took the same donor after each failure.
The stream's puller had the same mistake: it skipped a failed peer for one choice only.

**Fix.** `StoreErrors.unread` makes an EIO, or a file system's own wrong checksum, damage, for every file that `FrameReader` reads. A failure to open a file is not damage.
`FailedDonors` remembers the peers that have failed a copy, and `SourceRule` passes them over for 2 to 16 s, for bases and streams alike. Refusals by a peer's budget count after 30 s in a row,
since a donor whose disk hangs refuses for ever. A follower whose leader gives it no blocks of an activated push turns to the log after 10 s if that leader has failed it, and otherwise after 60 s.

**Cost.** An EIO that would have passed now costs a rebuild of that store, as a failed sync does. One failure of the only donor sends a copy to the log for 2 s.
Java names no errno, so an EIO is known by its English message. Under a translated C library it is only passed over, and not repaired.

**Tests.** `RebuildTest.aRebuildPassesOverNeighboursThatFailOrGiveNothing`, `RebuildTest.aRebuildThatEveryPeerFailsComesFromTheLog` and `UnreadableFileTest`. They failed with the fix taken out.
The first also showed that my first fix missed a follower's catch-up from a leader that refuses it.

**Script.** `unreadable_sector_stops_rebuilds.py` showed the bug before. After the fix both servers were whole in 10 s, also with `THREE_REGIONS=1`, and in 5 s in the control.
A copy that looked further found the unreadable file deleted, and its server whole again. Each was one run.
