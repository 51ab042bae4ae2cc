# H10: a log node whose disk had filled never started again

**Found by** a tester, a model.

**How it showed.** One region's log disk was smaller than the others'. It filled, and the node died. After the dataset was deleted it
still ended at each start.

**Cause.** Controllers let one region fill, so as not to stop the others, and a start needs some space.

**Fix.** The node keeps its own reserve, as in [H9](H9-log-fills-up.md), so it stays up and sees the deletion. The supervisor has other
copies lead while a node is nearly full, so that writes go on.

**Options.** Benching the node would also have taken its copy of the control log out of sync.

**A disk that another program fills.** The node must write its stamp before it may vote or lead, and has nothing that it may delete until the quorum says so.
A lone node without datasets ended at its start with 8 KiB free, and started with 64 KiB, 1 MiB or 4 MiB, in one run each. A spare file was at first left out, since the other
program's files can be deleted. But that takes an operator, and a start with a few KiB free is how [S67](S67-error-at-start-erases-segments.md) showed on real disks.

The node now keeps a file `spare` of 16 MiB, or a sixteenth of a small disk. A start that finds less than that free deletes it, and the node makes it again once four times as much is free.
With under 1 MiB even then, it refuses to start before it has written anything, and says how much to free. That is left for a disk that an earlier release filled, or
that a program goes on filling. The node takes no records until its reserve is free again.

**Cost.** Leaders don't go back to their usual nodes while any node is nearly full.

**Test.** That of H9, and `FullDiskIT`, which is skipped where a user can't mount a file system in a namespace. The tester's script no longer shows it.
