# H2: a lost region while a region was added ended the log

**Found by** a tester, a model: report members.md, finds 2 and 3.

**How it showed.** West was destroyed before north's log node had started, and no write was ever saved again. Adding a lost
region's successor did the same. While copies moved, any log node's crash stopped writes.

**Cause.** The audit raised `min.insync.replicas` to 3 while partitions had three copies. The guard and the log's clock wanted
a majority of the file's four regions, so neither the new node nor the lost one could start.

**Fix.** The minimum follows the copies that every partition has, less those still being copied (`Brokers.inSyncNeeded`). The
same holds for the control log's second copies, where the log node's own count of regions keeps two copies of one region from
saving. The guard and the clock count real voters. A controller that can't claim its region repairs the control log's settings,
so a cluster that was stopped this way recovers. `cluster apply` refuses to retire a node or region before its successor runs.

**Options.** The report proposed to refuse every change while a log node is down. A region that is lost for good could then never be
replaced, and adding its successor is now safe.

**Cost.** While a fourth region is added, a partition that it hasn't reached yet saves in two regions, as before the change.

**Test.** `LostDuringChangeIT`, `MovesTest`, `ChangingMembersTest`. The last two failed with the old rules put back.
The tester's script, also with `SUCCESSOR=1`, and a second one no longer show it. A cluster that 0.2.0
had stopped with west lost for good recovered after the upgrade.
