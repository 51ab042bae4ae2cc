# An independent test of erasures beside consumers, of twin log nodes, and of lag beside damage

A model that wrote none of the product had five shared cores for an hour, on a machine whose load average reached 500. It read for places where two features meet, and then tried
those on real processes. The scripts are in [trials/bugs](trials/bugs/). It follows [the first test of the change feed](tests-of-the-change-feed.md).

## What it found

In all three a consumer of changes kept an erased prefix's rows for good, with no reset, while gets rightly said that they were absent.

| Find | What the script showed | With the fix |
|---|---|---|
| [W1840](bugs/W1840-consumer-keeps-an-erased-prefix.md). Compaction drops an erasure's entry once it is repeated, by the user or for a held push | All 3 rows were kept, in both ways. With too few writes for a compaction the consumer was reset | A reset, in both ways |
| W1841, in the same entry. A gateway with old state has a server go through a rolled-back patch that was since rewritten | 8 of 16 calls that waited at a paused gateway had no reset, and 221,394 rows were kept | All 16 had one |
| [W1842](bugs/W1842-erased-during-a-rewrite.md). A rewrite left out keys that were erased while it ran | 400 of 400 rows were kept, with no fault | None was kept, and no reset was needed |

Each script ran once with the fix. One question found W1840 and W1842: **a prefix's keys are sought in today's files, so what else can take them out, and does the test for a reset know of it?**
The random runs missed both, probably because their consumers are seldom away for a whole rewrite, and a trim or a push resets those that are.

W1841 was the first tester's lead, and took three tries. Every rewrite copies the ledger into the stream, which resets a consumer that has not passed the copy. So the consumer must get a page while the rewrite
runs. A single call then also lost the race with the gateway's new state, so the script sends 16.

## What held

Unless a row says otherwise, the build was `e92f039a`.

| Script | What it did | Checked |
|---|---|---|
| `twin_log_nodes.py`, three regions, two runs | 5 second processes of a log node, on other ports: 3 on a copy of its disk and 2 on an empty one, and 3 while the first was paused. The other log nodes were killed in turn | 17,490 saved writes in each region, and again after all servers were emptied |
| `lag_beside_damage.py`, one or three servers | Spoilt files of bases 249 times, most of the earlier version, under additions and ordered puts | 9,472 gets and lists were right within their lag, which was at most 2 s where it was known. 13 came from the earlier version, and said so by their lag |
| `change_consumers.py` with `KEPT=1`, one region | Three placed datasets with large values, and about half of the pushes compressed: 71 pushes, 71 steps of export or restore, 68 erasures, growths, 4 wipes and 3 kills | 399 whole copies, 792 kept versions, 3,672 lists |
| The same with the three fixes | Four placed datasets: 76 erasures beside patches, repeats, growths and purges, with 3 kills and 4 pauses of the gateway | 353 whole copies, 482 kept versions, 2,436 lists |
| `purge_of_keys_erased_during_a_rewrite.py`, with the fixes | Repeats one erasure and makes another while a purge rewrites | No server had the bytes of either once it was called purged |
| `repeat_takes_a_ledger_over.py` | Pushes an export again after its source has erased a prefix | The consumer was reset, for Avro and for a backup |
| `restored_values_expire_for_consumers.py` | Restores and pushes a backup with expiring values. Consumers begin at once and 40 s after the writes | All were told. A dataset with another time to live refuses the backup, which closes the hole that was suspected |

The lag script's first two forms could not fail. They spoilt the served version, whose reads then wait, and `PLANT=1` went unnoticed. With two versions and three servers the plant is noticed.
A base is copied again within about a second, so **no long stall was produced.**

`rebuilds_whose_donors_fail.py` ran with TLS at `1ba9baf7`, and **gave no verdict.** After its first round `tarn verify` passed. In the second it ran out of our time, for the first reason below.

## Lesser faults

None has a test.

- `tarn local up` seems to go on waiting for a node that was up when it began and is killed meanwhile. It neither started two such nodes nor ended within three minutes.
- While a log node was paused and its twin ran on other ports, writes stood still for all 20 s in two of three cases. The cluster file names only the paused one, but the disk was crowded too.
- A twin on an empty disk once ended with Kafka's `Received request or response with leader ... which is inconsistent with current leader`. That leader's id was its own, so the first process led the quorum.

## Not tried

[The leads](untried-leads.md#erasures-consumers-and-twins) has what is left. The changed tests have [their verdicts](changed-fault-tests.md#after-the-change-feed).
