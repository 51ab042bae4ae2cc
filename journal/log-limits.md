# The faults that still stop writes

Seven known faults delay or refuse writes, and none loses one. Each was weighed again, by reading alone, for a cure that can't risk a saved write. None was built.

| Fault | Kind | Why it stays |
|---|---|---|
| [H13](bugs/H13-emptied-servers.md): a region is lost, and another's servers are emptied | A limit of the design | The disks that are left hold the same bytes whether or not a saved write is missing. Any rule that goes on in the harmless case loses that write in the other |
| [H52](bugs/H52-note-stops-writes.md), [H1401](bugs/H1401-eight-witnesses-stop-writes.md): a region is lost, and most servers or witnesses of another are down | A limit of the design | Those who keep a note must overlap those whom a starting node asks. Letting fewer or other machines keep it makes a start wait for more. That moves the outage, and changes the rule on which Saved rests |
| [H481](bugs/H481-a-push-sets-off-a-stampede.md): no takeover while a node creates partitions | A limit of Kafka's one metadata thread | Making logs in steps was up to four times slower, and means giving Kafka changes that its quorum never made. A node of a real cluster makes about 250 logs for a push, which delays a takeover by about a second |
| [H490](bugs/H490-leaders-change-slowly.md), [H230](bugs/H230-heartbeats-deepen-an-overload.md): a log node is short of CPU | Not shown to be gone | The known causes are fixed, and neither has recurred in `trials/StarvedLogNode.java`. There is no failing run to cure. That trial was not run again with the log's new number of threads |
| [O14](bugs/O14-slow-region-recovers-late.md): an overloaded log recovers slowly from a frozen region | A limit of capacity | A log that is offered more than it can save has nothing left to catch up with. The cure is for leaders to refuse writes early, which is a new mechanism on every write's path |

`tarn log override` ends the waits of the first two rows, at the risk that they guard against.
