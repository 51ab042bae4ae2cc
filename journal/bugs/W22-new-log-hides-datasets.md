# W22: a log that was founded anew hid the servers' datasets

**Found by** a tester, a model: report leads.md.

**How it showed.** Log nodes and controllers lost their disks, and started before the servers. A gateway then said that the
dataset didn't exist, also after the servers were back.

**Cause.** The controllers took the servers' silence to mean that there had been no log.

**Fix.** A log is founded only once half of the servers in most regions have said that they hold no state.

**Options.** Founding by a command would add a step to every first start.

**Cost.** A new cluster's controllers aren't ready before its servers run. If their cluster file lists no servers, there is
nobody to ask.

**Test.** `WitnessesTest`, and `LostLogIT.serversThatMeetANewLogKeepTheirReplicasAndServeThem`. That one had a new log founded
while the servers were down. It now sees that refused, and founds it beside servers whose disks are set aside.
