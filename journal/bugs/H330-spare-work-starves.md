# H330: pushes, copies and compaction starved beside reads from the disk

**Found by** a profile, which showed the disk's `mq-deadline` scheduler, and by a new step, `tarn bench dense --steps overload`.

**How it showed.** A server that answered 60,000 keys a second gave a rebuild 19 to 39 MB/s. On one overloaded core a push
came at 1 to 10 MB/s, and compaction at 0 to 1.

| Cause | Cure |
|---|---|
| A `SCHED_IDLE` thread also gets the disk's idle class. `mq-deadline` holds such a request for up to 10 s while any other is in flight. Beside twelve readers, a test program read 0.1 MB/s that way, and 1,034 MB/s in the lowest ordinary class | Spare threads ask for that class |
| Spare threads took the locks of a stream's writer, its index and its last file. The stream then waited for a thread that had no claim to a core | A live thread takes those steps in their place (`LiveSteps`) |
| Compaction could wait for as long as an overload lasted, while the disk filled | Once a store takes three times its live bytes, the whole step runs live |
| An overloaded network thread rests for the spare ones. But it didn't count its work on reads from the disk, and other threads started those that had queued | A standing queue at the disk counts as an overload, and its reads start on their network thread |
| The cache gave way to other memory only in a spare job, behind all copies | A live job shrinks it |

Raising a thread's rank while it holds a lock would be simpler, but Linux refuses that without `CAP_SYS_NICE`. Running all compaction
live was not tried. Each live thread can hold a lone core for a tick while a read waits.

Without the rests, the other cures left the push at 1 to 10 MB/s. With the rests too, two runs had 13 to 25 and 10 to 35 MB/s, compaction at 1 to 5, and a lag of at most 1.5 and 4.6 s.
All were on shared cores, and their caches differed.

The second cause was found by reading the code. Lag reached 2.8 s in the overload before any cure, so Fresh was not seen to break.

**Tests.** `SchedulingTest`, `CompactionRankTest`, `RestsTest.aStandingQueueAtTheDiskIsAnOverloadToo`, and `ColdReadTest.theCacheGivesWayWhileNoBackgroundJobRuns`.
