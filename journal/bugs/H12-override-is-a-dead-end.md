# H12: no dataset took a write after `log override`

**Found by** a tester, a model.

**How it showed.** With one log node a region, an override also gave up the control log's end. Every controller stopped for good.

**Cause.** Nothing let an operator accept that loss.

**Fix.** `log override --confirm` also tells the controllers. For ten minutes, one that finds the log short asks the servers
for the furthest state, pads the log past all that was read, and appends that state. It replaces the state of whoever reads
it, so nothing that was read from the control log is lost. Several controllers may do this at once, and the first in the log
counts. Nothing happens while any server's state is fresh, or before half of the servers in most regions have answered.

A controller also stops if the log gives its record an offset that it has read before. It used to take that for a success.

**Options.** Appending a plain snapshot and trimming to it needs no new record, but two controllers could then leave readers
with different states. A restarted controller would also have taken the padded log for a whole one, so padding marks the state.

**Servers that weren't asked.** A controller asked only the first 16 servers of each region in its own cluster file. A change that only another had read was given up
though that server was up. It now also asks those of its own state, and of the furthest state that it finds, until that names no more
(`ResumptionTest.aServerThatWasAddedLaterMayHoldTheOnlyCopyOfAChange`, which failed before). Before a log is founded there is no state to name them.

**Cost.** About 4,100 records. A change that only an unreachable node had read is given up.

**Test.** `ResumptionTest`, and `WitnessIT.theLostWritesCanBeExportedAndThenWritesGoOn`. The tester's script no longer shows it.

**Naming them.** Nothing can recover a change that is on no reachable disk, and an override exists to give such changes up. But the operator wasn't told which servers might have one.
`tarn log override` now names the servers that don't answer, from its cluster file and from the furthest state. `WitnessIT.anOperatorCanGiveTheWritesUpAndTheWitnessStillKeepsThem` checks that in the dry run.
