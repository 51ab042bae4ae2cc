# W56: after the log had lost its end, a session read its own new write as absent

**Found by** a tester, a model, who restored all log disks from a snapshot while writers kept trying.

**How it showed.** A few writes were acknowledged before the replicas' halt was reported. Their sessions read them as absent until `accept-loss`.

**Cause.** Such a write took an offset of the lost history. A halted replica was past that offset, and so took the write for applied.

**Fix.** A log node that starts as a holder, or is overridden, asks the servers how far they have read. Below that it takes only heartbeats (`LostOffsets`).
It asks again every 2 s while any is ahead, so a server that goes away blocks nothing for good. A round in which none answers changes nothing.

**Wrong guess.** At first it asked only after an override, and the script still showed the bug. Disks that are all rolled back together agree with each other,
so the log had gone on with no override.

**Left.** A server that is down when the log starts isn't heard. An existing Kafka asks nobody.

**Cost.** A holder's start waits up to 2 s for a silent server. A node that has fallen out of sync, as in a rolling restart, doesn't ask.

**Test.** `LostOffsetsTest.noWriteGoesBelowAReplicaWhileThatStaysAhead`, which fails without the rule. In the tester's script no write is now acknowledged before
the halt, which it reports as a race that it missed.
