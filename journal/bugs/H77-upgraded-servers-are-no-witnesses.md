# H77: after an upgrade of all nodes at once, the log didn't start without every voter

**Found by** a tester, a model, who attacked the fix of [S43](S43-emptied-server-as-witness.md).

**How it showed.** A cluster of 0.2.0 was stopped, and started on this release without west. The log waited, and said that east's servers had lost their disks.

**Cause.** That fix took a missing note for a lost one, and no earlier release keeps any. Servers got theirs only from a running log. It was known, and wrongly
counted as a cost.

**Fix.** A new disk gets an empty note before its first control state is saved. A disk with a state and no note at all is an earlier release's, and is a witness.

**Cost.** A note's file that was deleted passed unseen, until [S43](S43-emptied-server-as-witness.md) limited this to states from before format 3.

**Test.** `LostNoteTest`, which failed before.

**Rerun.** The script passed in one run and failed in another, at a later wait: west "may hold a later part" of the control log. By the code that
one is right. Where the stop left a partition with one other holder, only a recorded clean stop shows that this disk kept its end, and 0.2.0 records
none. The changelog says to start every region.

**Left.** That wait. Going on would trust a disk whose end nothing at hand can prove. `GuardTest.soDoesOneThatAnEarlierReleaseStoppedCleanly` is expected to fail,
and the same case passes with a recorded stop.
