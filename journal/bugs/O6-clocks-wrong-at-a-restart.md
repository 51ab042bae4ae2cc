# O6: clocks that were wrong alike set the log's time at a restart

**Found by** a tester, a model: report review.md, from the manual's own exception.

**How it showed.** The log nodes were killed, and started again with two regions' clocks two hours ahead. All 30 values with a time to live of an hour
vanished, and the status blamed the one clock that was right.

**Cause.** A running log takes a majority of wall clocks for wrong if they leave its monotonic time. A starting one had only the wall clocks. And
when those were put right later, only the times from then on were held in doubt, though the wrong ones lay before.

**Fix.** A node saves the log's time with the kernel's boot id and uptime, which go on between processes. If any machine that answers has kept the time, and the
wall clocks differ from it, the log goes on from that time in doubt, just as if it had never stopped. A correction puts every time in doubt since the log last took
its time from the wall clocks, so no cut by time falls there afterwards.

If no log node has kept the time, the servers are asked. One that expires values keeps the time that was last confirmed on its own monotonic clock. A kept time
is never taken below what the log had reached, as it was from a machine that had been frozen.

**What has no fix.** Once the log's machines and those servers have all restarted, nothing has measured the outage. Most clocks two hours ahead then give every node
the same disks and readings as an outage of two hours, after which values must be gone. One of the two cases must go wrong. Holding expiry back after each such
restart would serve values past their time by the length of every real outage, for a whole time to live, to guard against a rarer fault. A third region's clock that disagrees is no
evidence either, since one wrong clock must not matter. Nor can anything show clocks that stay wrong alike for good.

**Cost.** After a correction, pushes as of any earlier time since that start are refused. A virtual machine that was frozen while the whole log was down starts
behind, and is in doubt for 5 minutes. `clock.gz` has four new fields, and a server's report one. A start after all the log's machines have restarted waits up to 2 s for a silent server.

**Test.** `TimekeepingTest.oneMachineThatStaysUpKeepsTheTimeThroughARestartWithWrongClocks` and
`aCorrectionPutsAllTimesInDoubtSinceTheLogTookItsTimeFromTheClocks` fail without the fix. On real nodes the same restart now keeps all 30 values,
and each log node shows `time in doubt`. `aServerThatStaysUpKeepsTheTimeThroughARestartOfAllTheLogsMachines` and
`aMachineThatWasFrozenDoesNotTakeTheTimeBack` fail without their parts. `clocksThatAreAheadAlikeWhenAllMachinesRestartAreDoubted` is expected to fail. With every log node's boot id changed and the servers up, the same restart keeps all 30 values too.
