# O6: clocks that were wrong alike set the log's time at a restart

**Found by** a tester, a model, from the manual's own exception.

**How it showed.** The log nodes were killed, and started again with two regions' clocks two hours ahead. All 30 values with a time to live of an hour
vanished, and the status blamed the one clock that was right.

**Cause.** A running log takes a majority of wall clocks for wrong if they leave its monotonic time. A starting one had only the wall clocks. And
when those were put right later, only the times from then on were held in doubt, though the wrong ones lay before.

**Fix.** A node saves the log's time with the kernel's boot id and uptime, which go on between processes. If any machine that answers has kept the time, and the
wall clocks differ from it, the log goes on from that time in doubt, just as if it had never stopped. A correction puts every time in doubt since the log last took
its time from the wall clocks, so no cut by time falls there afterwards.

If no log node has kept the time, the servers are asked. One that expires values keeps the time that was last confirmed on its own monotonic clock. A kept time
is never taken below what the log had reached, as it was from a machine that had been frozen.

**When nothing has kept the time.** Once the log's machines and those servers have all restarted, nothing has measured the outage. Most clocks two hours ahead then give every node
the same disks and readings as an outage of two hours. A third region's clock that disagrees is no evidence, since one wrong clock must not matter. The first judgement was
that one of the two cases must go wrong. But they aren't equal: early expiry destroys data, and late expiry is allowed.

| Option | Why not, or why |
|---|---|
| Stay in doubt until the kernels report synchronized clocks, or an operator confirms | The kernels of sandboxes and many guests never report that, so each restart there would refuse pushes by time until someone ran a new command. And a kernel that follows a wrong time server reports it too |
| Do that only after a long gap | Clocks that are ahead by less still expire values early by that much |
| Record the outage as a past span of doubt | Pushes as of a time in an ordinary outage would be refused |
| **Report where the unmeasured outage ended** | Chosen. The time stays confirmed, and only expiry heeds the mark |

For one time to live after the mark, a leader counts only the time that it saw pass, as it does while the time is in doubt. By then every value from before the outage is
old enough by any clock, so the hold ends without an operator. A node takes the mark from its peers before it first tells its time. Servers of 0.3.0 ignore it.

After a real outage of all machines, values therefore outlive their time by up to the outage's length, and by no more than one time to live. On a system without Linux's boot id, every restart of the whole cluster counts as one.

**Cost.** After a correction, pushes as of any earlier time since that start are refused. A virtual machine that was frozen while the whole log was down starts
behind, and is in doubt for 5 minutes. `clock.gz` has four new fields, and a server's report one. A start after all the log's machines have restarted waits up to 2 s for a silent server.

**Test.** `TimekeepingTest.oneMachineThatStaysUpKeepsTheTimeThroughARestartWithWrongClocks` and
`aCorrectionPutsAllTimesInDoubtSinceTheLogTookItsTimeFromTheClocks` fail without the fix. On real nodes the same restart now keeps all 30 values,
and each log node shows `time in doubt`. `aServerThatStaysUpKeepsTheTimeThroughARestartOfAllTheLogsMachines` and
`aMachineThatWasFrozenDoesNotTakeTheTimeBack` fail without their parts. With every log node's boot id changed and the servers up, the same restart keeps all 30 values too.

An expected failure had asked that the time stay unconfirmed after such a restart, which is the first option. `anOutageThatNothingMeasuredIsReportedByEveryNodeFromItsFirstAnswer` and
`ClockWitnessTest.vouchesForNoSpanThatReachesIntoAnOutageThatNothingMeasured` replace it.

On real processes, with all of them killed, every log node's boot id changed and all wall clocks two hours ahead, 0.3.0 expired 30 of 30 values with an hour to live. Now none expires, in one run each.

## Cuts by time

After such a restart the log confirms the wrong time. If its clocks are behind, a push as of a true time hid the writes that came just after it.

No rule on the log's own readings can fix that. Two clocks that are 40 s behind and one that is right give the same readings as two right clocks, one that is 40 s ahead, and a shorter outage.
So the fix takes a witness from outside. The controller marks a push that it cuts by time, if any log node reports an unmeasured outage. `PushJob.begin`, which every way to push calls,
then reads the log's clock by a heartbeat. It aborts the push if that is over a second from its own. An operator's confirmation of the clocks would have refused pushes after every ordinary power cut.

A job whose clock is wrong just as the log's is passes. Times that it takes from that clock are cut rightly, and nothing is left that could show the error of any other.

**Cost.** The mark never ends, so from such a restart on each push by time takes two heartbeats, and a pusher with a wrong clock must set it or use a cut. A pusher of 0.4.0 ignores the mark, and no push is marked before format 5. `Push` and `BeginPush` have a new field.

**Test.** `UnmeasuredOutageIT`. It replaces an expected failure in `TimekeepingTest`, which demanded that the log's own readings show the error, and so could never pass.
[A script](../trials/bugs/O6-log-restarts-with-slow-clocks.py) restarts a log with clocks that are 40 s behind. At `1e314740` the push hid the later write, and now it is refused.

**A limit.** If the pusher's clock is wrong just as the log's is, a true time from elsewhere still hides the writes in between. No witness is left, and a cut needs no clock. The end of `UnmeasuredOutageIT` shows it.
