# Where the status page gets its figures

**Problem.** Lag, latency and progress are known to 4,500 servers, and a page that refreshes every 3 s must not load them.

| Option | Cost of one refresh | History |
|---|---|---|
| The gateway asks every server | 4,500 calls, on the servers' own loops | Only while a page is open |
| Put the figures in the control log | Every server and client folds them | Yes, at the price of a busy control log |
| Query Prometheus | None, but Tarn would need it | Yes |
| Ask each active controller, which has the reports already | One call per controller and log node | Ten minutes, until a failover |

The last was chosen; the others were not built or measured. The controller takes its census at a fixed pace and answers
from the finished report, so viewers add no work to its loop. The same census feeds its gauges, so the page and the alerts agree.

Stopping two log nodes showed every region as healthy, and no warning in any server's or controller's log: health is counted
in heartbeats, and none was saved. The controller now reports that silence itself.

A wrong guess: a server that is in the cluster file but not in the control state was first shown as trouble. Running the
runbook showed that a removed server then stays on the page until every gateway is restarted.
