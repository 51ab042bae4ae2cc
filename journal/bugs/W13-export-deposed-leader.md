# W13: an export believed a deposed leader

**Found by** a tester, a model: report log.md.

**How it showed.** In a region that was cut off it lacked a write of 20 s before, and reported a lag of 1 s.

**Cause.** The export was dated by its question for the stream's ends, which a deposed leader answers too.

**Fix.** The ends are only a floor. The export waits, up to 15 s, until a replica's own lag proves that it has all from before the
export began, and is dated by that alone.

**Options.** `ProveEnds` is for nodes, and a heartbeat of its own needs the write right. A replica's lag already rests on saved
heartbeats.

**Cost.** An export waits for a heartbeat, usually about a second.

**Test.** `BackupIT.aRegionThatIsAloneSaysHowOldItsBackupMayBe`.

**Rerun.** Its script no longer shows it, in one run without its variants.
