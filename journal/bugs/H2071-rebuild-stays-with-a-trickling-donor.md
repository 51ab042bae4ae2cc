# H2071: a rebuild stays with a donor whose link trickles

Open. It came with [the fix of H1926](H1926-rebuild-collapses-on-a-slow-link.md).

**Found by** the tester of that fix, a model.

**How it showed.** One of three servers sent at 500 kbit/s. An emptied neighbour had 31 of 43 MiB after 40 s and wasn't ready, beside a sound neighbour and a sound log. Release 0.6.0 was ready in 11 s. Nothing was lost.

**Cause.** A transfer now lasts for as long as its bytes move, and a replica that copies chooses another donor only when a transfer fails.

**What a fix needs.** A fixed upper time would bring H1926 back where the slow link is the server's own. The replica has to compare its donors, and leave a slow one only for a faster one. No fix was tried.

**Test.** `TransferTest.aTransferThatTricklesForAnHourEnds` is expected to fail. It shows the cause alone, and should give way to a test of the choice.
