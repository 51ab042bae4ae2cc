# H52: one dead log node stopped all writes while another region's servers were stopped

**Found by** a tester, a model, who attacked the fix of [S13](S13-rollback.md).

**How it showed.** East was drained and its servers were stopped. West's log node died, and no write or command was saved.

**Cause.** Only the servers of the regions in sync could keep the note that the log saves without west.

**Fix.** The servers of any majority of regions may keep it, here central's and west's. A node in doubt hears enough regions to meet any
such majority.

**Options.** Asking no note of a region whose servers are known to be down would open S13 again, which is just that case.

**Left.** With a whole region lost and most servers of another down, only one region can keep a note. Writes then wait for those
servers or for `tarn log override`.

**Cost.** A node that starts while a voter is away needs most servers of a second region too.

**Test.** `NotesTest`, which fails without the fix, and `TestimonyTest`. The tester's script no longer shows it.

**Why that wait stays.** A note in one region would be lost with that region, and a rolled-back disk could then lose saved writes unseen. Only another kind of witness would end the wait, as in [H13](H13-emptied-servers.md).

That cure was weighed, and not built. Controllers could keep a note in place of their region's servers. But a node in doubt must hear every set that could have kept one, so it would then need that region's controllers as well.
Writes would go on in this case, and a start would wait in a new one: a region lost, and another's two controllers down. It also changes the rule that keeps saved writes, which the round had no time left to check.

`NotesTest.savesGoOnWithARegionLostAndTheServersOfAnotherDown` is expected to fail.
