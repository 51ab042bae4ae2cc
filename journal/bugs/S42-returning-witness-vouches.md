# S42: a witness that came back at the wrong moment vouched for a rolled-back disk

**Found by** `WitnessIT.aNoteWithTheServersShowsARollbackToBeforeARegionFellBehind`, once, on a loaded machine.

**How it showed.** East's disk was rolled back, and east and west rightly waited for central. As central started, they went on without the writes that it held, and
central stood aside.

**Cause.** A node in doubt judges one round of reports, asks the servers, and then asks the log nodes again for their ends. Central answered only the second round.
Its records met the servers' objection, and nobody looked at the later tick that it had witnessed. This is inferred from the nodes' logs and the code.

**Fix.** Only the disks that were judged count as at hand. One that returns meanwhile is judged in the next round, a second later.

**Cost.** None.

**Test.** `GuardTest` has a node answer only the second round, and fails without the fix. No test forces the race on real nodes.
