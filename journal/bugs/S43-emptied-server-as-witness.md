# S43: an emptied server vouched for a log disk that was rolled back

**Found by** reading the fix of [H13](H13-emptied-servers.md), and then shown on real nodes.

**How it showed.** Central was down, so east and west saved a write. West was lost, and east came back with its log disk as it was
when all three were in sync, and its server emptied. East and central went on, and the key read as absent.

**Cause.** A server counted as a witness if it had any control state. East's had taken that from central's, which knew nothing of the
write, while its own [note](S13-rollback.md) against the disk was gone. A note's file that was damaged was passed over in the same way.

**Fix.** A server on a new disk, or whose note is damaged, says that it may have lost one, and is no witness. That ends once it has saved a control state that
is fresher than its own start. Such a state is later than any note that it has lost, and no disks that the note was against can reach it.

**Options.** Taking the peer's note with its state shows nothing, since that peer is the one that was cut off.

**Cost.** While a region is lost, a region that restarts with most of its servers emptied now waits for it or for `tarn log override`, as in H13.
Reports have one more field.

**What has no fix.** Suppose that one region is lost, and another's servers are rolled back together with its log disks. Every disk at hand then holds, byte for byte, what it would if that region had merely stopped at the time of the snapshot.
The log must go on in that case. So this is a loss of disks in two regions, which Saved doesn't cover.

**Test.** `TestimonyTest.norDoesAnotherServersControlStateMakeThemWitnesses`, and `LostNoteTest` for the server's part. The first failed before the fix.
On real nodes the log now waits, and goes on with the write once west is back.

**Since 0.4.0.** A server from before 0.3.0 is no longer a witness. See [old programs](../old-programs.md).

**A missing note.** A server whose note's file was gone, beside a saved state, passed for one of 0.2.0 and vouched. It now does so only if that state is from before format 3, and writes the file before it saves another.
A disk that came from 0.2.0 and never got a note is no witness from its first start on 0.5.0 until it hears from a running log. `LostNoteTest.aServerWhoseNoteIsMissingIsNoWitness` failed before.
