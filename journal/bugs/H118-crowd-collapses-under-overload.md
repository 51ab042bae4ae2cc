# H118: with a hundred clients, an overload cuts the answered reads to a tenth

**Open. Found by** a tester, a model, on three servers that shared one core.

**How it shows.** Of 5,000 reads a second with a timeout of 100 ms, one client had 3,823 and 3,099 answered in two runs, and 100 clients had 257 and 352.
One client's reads share messages and so cost less, which those runs didn't separate.

**Cause.** `ReadWindow` allows every client 4 reads at once, and each has its own reserve of hedges. A crowd's least load therefore makes a queue that is longer than the timeout.
`Shedder` acts only after 4 s of turns of 250 ms, and `ReadService` checks a timeout only for reads that it sets aside. So servers work on reads that nobody awaits.

**Proposed cure, not tried.** Servers drop reads that have waited past their timeout, and shed at a standing queue of about 10 ms, by a priority that all parts of a read share.
Replies carry the queue's length, so that clients stop hedging and refuse that share themselves.

**Test.** `OverloadTest.aHundredClientsWithShortTimeoutsGetMostOfTheCapacity` is expected to fail. In simulated time, under three times the capacity, no read at all is answered.
With one client, `readsWithShortTimeoutsDontSpendThemWaiting` gets over nine tenths of the capacity. The clients are real, but the servers are `FakeNode`, a plain queue.
A cure on the servers must give that queue the same rule, and have its own case in `ShedderTest`.
