# H118: with a hundred clients, an overload cuts the answered reads to a tenth

**Found by** a tester, a model, on three servers that shared one core.

**How it shows.** Of 5,000 reads a second with a timeout of 100 ms, one client had 3,823 and 3,099 answered in two runs, and 100 clients had 257 and 352.
One client's reads share messages and so cost less, which those runs didn't separate.

**Cause.** `ReadWindow` allows every client 4 reads at once, and each has its own reserve of hedges. A crowd's least load therefore makes a queue that is longer than the timeout.
`Shedder` acts only after 4 s of turns of 250 ms, and `ReadService` checks a timeout only for reads that it sets aside. So servers work on reads that nobody awaits.

**Fix.** Servers drop reads that nobody awaits, and shed by a priority that all parts of a read share. Their replies carry the cutoff, and clients keep back what is below it.
[The design's entry](../overload.md) has the options, what failed, and the figures.

**Test.** `OverloadTest.aHundredClientsWithShortTimeoutsGetMostOfTheCapacity` had no read at all answered before. Its stand-in servers now run the real `Shedder`.
`ManyClientsTest`, `ShedTurnsTest` and `DiskAdmissionTest` cover larger crowds, the estimate of the queue, and the disk.
