# H1401: with a region lost, eight servers of another can stop writes

**Found by** the model that designed the [witnesses](../witnesses.md), as one of their costs.

**How it shows.** One region is lost. In another, 8 of the 15 witnesses are down, though most of its servers run. The log saves nothing until one of them returns, or until `tarn log override`.
If a random 30% of a region's servers fail at once, the chance of that is 5%.

**Cause.** The note that the log saves without a region needs 8 witnesses. The controller could choose others, but its own log waits for the same note.

**Why it stays.** If other servers could stand in, a node in doubt would have to hear those too, and wouldn't know which they are. It would have to ask half of all servers, which is the design that the witnesses replaced.
[H52](H52-note-stops-writes.md) has the same trade. No fix was built.

**Test.** `KnownWitnessesTest.savesGoOnWithARegionLostAndEightWitnessesOfAnotherDown` is expected to fail.
