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

Until then it still denied the datasets. Now a client denies a dataset, or gives a state without datasets as current, only once it has heard one server
follow the same log. It asks a server of each region in turn, and otherwise answers `UNAVAILABLE`. That covers reads, writes, `prepare`, `describe` and
the gateway's catalog, which all go through `ControlView`.

**Options.** Founding by a command would add a step to every first start.

**Cost.** A new cluster's controllers aren't ready before its servers run. If their cluster file lists no servers, there is
nobody to ask. That file must list every node, and once the log and the controllers' disks are gone, no other list is at hand.
A client that has never reached a server takes up to 10 s to say `UNAVAILABLE` for a misspelt name. Reads of a dataset that exists cost the same.

**Test.** `AnotherLogTest`, `WitnessesTest`, `IdentityTest.aNewLogsEmptyStateWinsNoRaceAgainstASlowServer`, and `LostLogIT.serversThatMeetANewLogKeepTheirReplicasAndServeThem`. That one had a new log founded
while the servers were down. It now sees that refused, and founds it beside servers whose disks are set aside.
`AnotherLogTest` had expected `NOT_FOUND` while the servers were down. It now demands `UNAVAILABLE`, and failed before the last fix.

**Rerun.** Its script no longer shows it, in one run without its variants.
