# O11: reads failed beside a rebuild, a shift of load or a slow region

**Found by** the project's own runs of load, and listed by a reviewer, a model.

**Three causes** were then found by reading the client, and shown with simulated servers. In each, reads were refused while servers had time to spare.

| Case | Cause | Fix | Failed before | After |
|---|---|---|--:|--:|
| One server of four sheds all reads, and one answer in 20 of the others takes 40 ms | It ranked with the slow ones, and among those the fewest calls in flight win. Refusals are quick, so it got the reads, and their retries spent the budget | A server that sheds ranks after those that are slow | 42,591 of 50,000 | 0 |
| A prefix is suddenly hot while eight others are popular | It had no limit of its own until the next sample, so its refusals throttled all others | A prefix with a sixteenth of the sample gets one at once | 126 of 4,000 others | 0 |
| A drained region's route abroad grows by 700 ms | The distance was the quickest answer ever, so the rest counted as a queue, and four reads were let through at a time | If for 5 s all of a region's answers are 500 ms late and none is shed, that is the distance, up to 2 s | 1,896 of 2,000, from 8 s on | 0 |

Whether these caused the failures on record is not known, as their errors weren't kept.

**Options.** Following every rise of the quickest answer would take a standing queue for distance, and let it grow. A session's wait at a server was
suspected of holding a place, but it lasts 20 ms, and a read that pauses gives its place back.

**Cost.** A link that reads themselves have filled may now queue for up to 2 s. While a prefix is hot, a client may have up to 16 more limits' worth of reads under way.

**Before that,** these were tried, and showed nothing:

| Case | Run | Failed reads |
|---|---|---|
| A drained region, and one emptied server of four rebuilt in each region, under a stream of additions | Real processes, 120 MB, nine readers of 20 keys through the gateways | 0 of 24,331. Lag at most 2.5 s in the other regions |
| A region is killed, and its readers move | The same | 0 of 7,569 |
| It starts again, and its readers return at once | The same | 0 of 11,489, but for three on connections to the killed gateway |
| A rebuild while each job on a disk takes up to 200 ms | The simulation, six seeds | 0 of 2,546 |
| A region with up to 800 ms each way, whose stream lags by up to 8 s | The same | 0 of 3,689 |
| `slow-region --short` | Real processes, three runs | 0 of 12,843, 0 of 13,141 and 11 of 15,600 |

Those 11 began in the last second before the slow region was cut off, and ended as `SESSION_AHEAD`. That is the case of
[a session in a cut-off region](O18-admitted-limits.md). The 14 failures that the manual once counted for a slow region may have
been the same; their errors weren't kept.

**What this doesn't show.** The real run made a few hundred reads a second. The failures on record came at tens of thousands, on
machines with several times more work than cores, where `OVERLOADED` is the right answer. Only `rebuild-storm`, `shift-away`,
`shift-back` and `hot-prefix` on a quiet machine can tell whether any read still fails with capacity to spare.

**The first 5 s** of a longer route were mended later. A queue builds up by degrees, and after a stall it shrinks or grows. So if answers leap
by 200 ms, and the quickest of the next two spans of 200 ms differ by at most 20 ms, that is the distance at once. Reads wait meanwhile.

| Simulated case | Before | After | If any 0.4 s of late answers counted |
|---|--:|--:|--:|
| Reads refused in the 5 s after a leap of 700 ms, at 100 a second | 287 | 0 | |
| The same at 2,000 a second, with 30 ms of jitter | 7,582 | 0 | |
| p99 in ms of 50 clients abroad at 1.5 times the capacity, 10 to 20 s after a stall | 2,170 | 2,255 | 3,659 |

A stall of a whole region that is within a tenth of its capacity looks the same, and then counts as distance until an answer is quicker.
This was not run on real processes.

**A smaller leap,** from 40 ms each way, now counts too. The first 200 ms of late answers are left out, as those have only come the longer way back. And it counts only
if answers have not been late for long in the last 10 s. One simulated client at 2,000 reads a second had about 13,000 of 16,000 refused after a growth of 100 to 490 ms, and now has none.

It can be mistaken. These are median times in ms, abroad at 1.5 times the capacity, after two minutes or more in which all servers stall every 3 s. About as many reads were answered in each.

| Clients, and the stall | Before | Without the 10 s of calm | Now |
|---|--:|--:|--:|
| 2, 100 ms | 108 | 108 | 107 |
| 2, 250 ms | 117 | 119 | 109 |
| 5, 100 ms | 142 | 302 | 258 |
| 5, 250 ms | 189 | 555 | 179 |
| 12, 100 ms | 589 | 566 | 930 |
| 12, 250 ms | 566 | 1,002 | 549 |

This too was not run on real processes.

**Left.** A route that has grown by 30 to 80 ms still counts as a queue. So does one that grows by less than 500 ms by degrees or beside a queue, and for 5 s one that grows more.
A queue that the window holds level looks the same, and a probe waits in the same queue as a read. A cure needs replies that say how long they waited at the server.
The four scenarios have not been run with the fixes.

**A burst at a gateway** can get other reads of that dataset refused, and that was left as it is. By the code, a connection has one turn under way, and
all wait in one line, so connections share what the servers can answer. The burst on record was 300 connections asking one server for 3 GB, and cost
another 3 of 68 reads. A gateway can't tell that those were one caller: a plain cluster has no users, and a proxy has one address. Users of a secure
cluster get no shares of their own either.

**Test.** Three cases of `OverloadTest`, one for each row of the first table, and the two of `aRouteThatHasJustGrownLonger`, which all failed before.
So did `aRouteThatHasGrownALittleLongerCostsABusyClientNoRead` and `aRouteThatGrowsFirstOnTheWayBackCostsNoRead`.
`aRouteThatHasBarelyGrownCostsABusyClientNoRead` showed what was left.

**In 0.4.0** [servers control overload](../overload.md), and the client no longer judges it by latency. So the guessing of routes and the limits by prefix, described above, are gone, and that last test passes.

The scenarios were then run on 16 cores of a quiet virtual machine. In the last run of each, `hot-prefix`, `overload`, `shift-away`, `shift-back` and `crowd-sick-server` failed no read that they must answer,
nor did a rebuild at 55% of the peak in `tarn bench clients faults`. An earlier run of `shift-away`, at a higher rate, had failed 19 of 838,113. All but `shift-back` still missed a limit of 5 ms somewhere.

## Beside a hot prefix

In one of three runs of the short `hot-prefix`, 6 reads of other prefixes failed. On four cores of a busy machine 265 did, with "Reads of placed come faster than its servers, its quota or this client allow",
though their timeout was 10 s and a second dataset lost none. Reading the code gave three causes, and each was then shown by a test that failed.

| Cause | Fix | Test | Before | After |
|---|---|---|--:|--:|
| All of a dataset's reads shared the client's window of 32 MiB. Once the hot prefix had shown that the overload lasts, whatever waited there was refused after 8 ms. The exemption for other prefixes covered only cutoffs | Popular prefixes and the rest are two `Tenant`s, each with its own window, patience and retry budget. The exemption is gone | `aPrefixThatIsTooMuchForTheClientItselfCostsOthersNoRead` | 141 of 300 failed | 0 |
| A client remembered one prefix's cutoff for each server. The scenario has two, which erased each other's | It remembers each | `twoLimitedPrefixesOfOneServerAreBothKeptBack` | 4,483 calls | Under 200 |
| A server's majority vote found one prefix. The second had no limit, and counted towards the other prefixes' share | Any prefix with 12 of the last 128 reads is popular, in server and client alike | `HotPrefixTest`, with two | A queue of 30 ms, the model's most | Under 10 ms |

A window for each prefix was not built, since a hundred of them would bound nothing. Nor was a table of counts by hash, in which a quiet prefix would now and then share a hot one's fate.

With all three, the same run on the same four cores failed none, though the machine was so busy that the servers answered only a third as much. `OverloadIT.besideAHotPrefix` is an ordinary test again.
