# W22: a log that was founded anew hid the servers' datasets

**Found by** a tester, a model.

**How it showed.** Log nodes and controllers lost their disks, and started before the servers. A gateway then said that the
dataset didn't exist, also after the servers were back.

**Cause.** The controllers took the servers' silence to mean that there had been no log.

**Fix.** A log is founded only once half of the servers in most regions have said that they hold no state.

A log can still be founded beside servers whose disks are only set aside. A new client races its sources, and in a full test run
one took that log's empty state from a controller while the servers were starting. A state without datasets now wins no race.

A client that starts while every server is down still takes that state, as nothing in reach knows better. It kept it until it
restarted. Now a client whose state has no datasets starts over from a source of another log that has some, which it meets when it
next probes its servers, within 5 s.

**Options.** Founding by a command would add a step to every first start.

**Cost.** A new cluster's controllers aren't ready before its servers run. If their cluster file lists no servers, there is
nobody to ask. That file must list every node, and once the log and the controllers' disks are gone, no other list is at hand.

**Test.** `AnotherLogTest`, `WitnessesTest`, `IdentityTest.aNewLogsEmptyStateWinsNoRaceAgainstASlowServer`, and `LostLogIT.serversThatMeetANewLogKeepTheirReplicasAndServeThem`. That one had a new log founded
while the servers were down. It now sees that refused, and founds it beside servers whose disks are set aside.
The tester's script no longer shows the bug.

**Rerun.** Its script no longer shows it, in one run without its variants.
