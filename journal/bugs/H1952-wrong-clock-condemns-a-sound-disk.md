# H1952: after a rebuild by a wrong clock, a sound log disk was condemned

**Found by** a tester who followed up the suspect `Guard.afterLoss`.

**How it showed.** A disk was rebuilt with its clock an hour ahead, and later again with a right clock, after its stamp was damaged. At its next start the others took it for an old copy. With another region down, no write was saved.

**Cause.** A rebuilt disk took its tick from the wall clock. Only a disk that the others had condemned also passed the ticks that they had witnessed.

**Fix.** Every path through `afterLoss` passes the witnessed ticks.

**Test.** `OldDiskIT.aRebuiltDiskPassesTheTicksOfOneWhoseClockWasAhead` failed without it. The tester's script passed, in one run.

**Cost.** None.
