# S13: a disk that was rolled back lost a write while the other holder was away

**Found by** a tester, a model: report log.md. The manual admitted it as "three conditions".

**How it showed.** West was down, so east and central saved a write, which no server at hand had read. Central was lost, and east's
log node came back on a snapshot. East and west went on, and the key read as absent.

**Cause.** After 15 s a starting node took the servers' silence for proof that its disk was whole.

**Fix.** There are two cases, by the age of the snapshot.

- It knows that west had fallen behind. A starting holder now waits until another holder has compared ends with it (`Tails`). Only if
  the other holders answer with lost disks are the servers asked instead. If the holder that is away votes, the node waits before
  its quorum starts (`Guard`), or that holder would find on its return that the log had gone on without it.
- It is from when all three were in sync, so the disks at hand look just as after the plain loss of central. Before a leader saves
  without a region, half the servers of each region in sync, or of any majority of regions, now put a note on their disks (`Notes`). A node in
  doubt hears most servers of its own region and of enough to meet such a majority, and waits if a note is later than the metadata on every disk at hand.

The note is only a place in Kafka's metadata. Unlike "saving without west", as the report proposed, it needs no clearing, and no
stale one can keep a later start waiting.

**Options.** At first only the regions in sync could keep the note. A tester, a model, then stopped all writes with one dead log node
and another region drained (`NotesTest`). Always waiting in doubt would make one restart during a region's loss an outage. Notes that are merely tried would add
nothing, since servers that are up have mostly read the log anyway.

**Cost.** While a region's copy is out of sync, a partition saves nothing after a change of its state until the notes are written.
That is a round trip and a sync, and for as long as most servers of two regions are down. `tarn log override` waives that. A log
node then calls every server of those regions. A restart waits for a holder that is away if no other is at hand. Servers keep a
new file, `log-note.gz`.

**A region without servers** keeps no note, so what it saved with a region that is then lost is noted nowhere else. Its node in doubt now waits, unless that
region's servers answer. A cluster with no servers at all still goes on, since it serves nothing.

**A needless wait,** found by a tester, a model, by reading: nodes are stopped in turn, and the last never returns. A node now records a clean stop, with each
copy's end (`CleanStops`). Its disk could be a snapshot of that stop, but to save since then without the regions at hand, it must have left a later note.
So if the copies still reach those ends, and its servers show no such note, it goes on after 15 s.

Another was suspected: a note's writer is lost within 0.2 s, before any other stamp has that metadata. But the note means that it saved with one other copy.
If that node runs, its next tick has the metadata. If it has crashed too, it must wait for its only other holder anyway.

**Left.** Servers of earlier releases keep no note. A rollback together with the destruction of the other holder's disk is a loss of two regions' disks.

**Test.** `OldDiskIT.anOldSnapshotWaitsForTheOnlyOtherDiskThatWasInSync` and `WitnessIT.aNoteWithTheServersShowsARollbackToBeforeARegionFellBehind`,
which both failed before the fix. The tester's script needs a write without west while east's only server is down, which is now
refused. A copy that stops that server a moment later passes, with a snapshot of either age.
`WitnessIT.theLogGoesOnWithoutTheRegionThatWasStoppedLast` fails without clean stops. `TestimonyTest` has the rules for those and for a region without servers.

**Since 0.4.0.** A server from before 0.3.0 no longer counts as having kept a note. See [old programs](../old-programs.md).
In a large region only [a few witnesses](../witnesses.md) keep notes.
