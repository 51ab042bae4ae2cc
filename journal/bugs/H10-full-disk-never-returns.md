# H10: a log node whose disk had filled never started again

**Found by** a tester, a model; its cause is in review.md.

**How it showed.** One region's log disk was smaller than the others'. It filled, and the node died. After the dataset was deleted it
still ended at each start.

**Cause.** Controllers let one region fill, so as not to stop the others, and a start needs some space.

**Fix.** The node keeps its own reserve, as in [H9](H9-log-fills-up.md), so it stays up and sees the deletion. The supervisor has other
copies lead while a node is nearly full, so that writes go on.

**Options.** Benching the node would also have taken its copy of the control log out of sync.

**Left.** A disk that an earlier release or another program has filled to its last block needs a few MiB freed before the node starts. It must write its
stamp before it may vote or lead, and has nothing that it may delete until the quorum says so. A spare file to give up would not be on an earlier release's disk,
and a program that fills the disk would take that space too.

A spare file was tried by hand, on a lone node without datasets. It ended at its start with 8 KiB free, and started with 64 KiB, 1 MiB or 4 MiB, in one run each. It was not built in:
it would help only after another program has filled the disk and stopped, and then that program's files can be deleted. The node would also take no record until more is freed.
`FullDiskIT` is expected to fail. It is skipped where a user can't mount a file system in a namespace.

**Cost.** Leaders don't go back to their usual nodes while any node is nearly full.

**Test.** That of H9. `full_log_disk_never_returns.py` no longer shows it.
