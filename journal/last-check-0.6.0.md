# The last check of release 0.6.0

A model that wrote none of Tarn's code made this check. It recorded clients while nodes failed under load, and judged the records with the checkers in [lab/check](../lab/check/README.md).
The promises' numbers are those of the round's `PROMISES.md`, to which it added [213 to 229](#the-new-promises).

**No run on the checked commit, aec9cc9e, lost a saved write or gave a wrong answer,** but for the writes that were given up on purpose.
**Two of its four runs exited with 1.** The drain on full cores had one stale read and one late one, and in the wide run `tarn verify` named a file that the run had damaged.

## What was reported

**[H1861](bugs/H1861-stale-read-in-the-drained-region.md): one read lagged by 16 s** (7 and 10, in D). Five of its values lacked writes that had been saved over 10 s before, and it reported its lag truly.
Its client was in the drained region, which the manual doesn't count as healthy. The checker judges such reads all the same, since other regions could have answered.

**H1420 reached no client of a healthy region, but is not shown to be gone.** Two servers of a healthy region warned three times of a replica that lagged by over 10 s. Only one drain fitted into the run, where the same command had made two on 0.5.0.

**H555: one read with a short timeout ended after 1.4 s** (48, in D). It too was in the drained region, whose servers had just been wiped and started.

**`tarn verify` named a damaged replica** (8, in W). That was 8 s after the run had begun to damage that server's files. The server copied the base again, no read was wrong, and every later `verify` found no difference.
The checker counts any such report against Converged, even while writes go on. I judge that the product did what it promises (55 and 81), so I filed no bug. I left the rule as it is, and didn't run again.

## The runs

Each run had three regions on one machine of 32 cores, and was made once. All seeds but D's were new.

| Run | Command | Faults that happened | Saved writes | Read | Exit |
|---|---|---|--:|--:|--:|
| W | `run wide --seed 66101 --rate .08 --minutes 8 --plant --faults budget,cut_region,pause_leader,kill_server,old_server,empty_log,restart_all,drain,damage_server` | A region down beside two servers; a region cut off, twice; a drain; servers paused, killed, damaged and on old disks; a log node's empty disk; all nodes killed, twice; all but the log lost | 97,091 | 8,553,235 values | 1 |
| F | `features.py nodes --seed 66102 --ranking --loss --minutes 4 --rate .3` | Servers, log nodes and controllers killed, paused and restarted in turn; an accepted loss; all servers wiped | 138,460 | 160,365 answers | 0 |
| U | `run upgrade --seed 66103 --servers 3 --rate .08 --minutes .7 --rest 12 --crashes server:restart_all --faults kill_controllers,kill_log --datasets plain,merge,ordered,ttl,packed --callers kept,changes,impatient,pooled,closing --no-wipe` | 21 nodes upgraded from 0.5.0, and all killed in the middle; all controllers killed; a log node killed | 116,554 | 1,019,021 values | 0 |
| D | `run regions --seed 55104 --minutes 1.9 --rest 5 --faults drain --no-wipe` | A region drained, wiped and rebuilt, beside a drained server | 313,990 | 1,805,468 values | 1 |

W and F kept their files in memory, and U and D on the disk. W's rate was low: about 190 saved writes and 300 reads a second.

**The runs left 27% of the cores free, and not the third that was asked for.** I had underestimated W and F, which shared 25 cores. D had the other seven, but a linter was also given two of those. The load was sampled every 5 s.

| Period | Busy cores of 32, on average | Samples over 95% |
|---|--:|--:|
| W, F and D, for 3 minutes | 26.1. D's cores had 6.7 of 7, and the others 19.4 of 25 | 6 of 38 |
| W, F and U, for 5 minutes | 25.4 | 6 of 58 |
| The end of W and F | 16.1 | 0 of 31 |

No promise of timing broke in W, F or U.

## Rehearsals

These ran before the last fixes, on five cores that were shared, and full whenever they were sampled. Each was made once. `TINY=1` gives a region one server and one controller.

| Run | Commit | Command | Result |
|---|---|---|---|
| T1 | e92f039a | `TINY=1 features.py nodes --seed 99001 --ranking --loss --minutes 1.2 --rate .2 --faults kill_server,pause_leader,kill_log` | **22,766 values were flagged, and 155 reads failed.** I blame the script for both; see below |
| T2 | e92f039a | `TINY=1 run calm --seed 99002 --minutes 2 --rate .05 --plant`, with six datasets and the new reads | Nothing broke in 1,554,029 values. Exit 2, since it had few reads of held pushes, and my count of compressed pushes read the wrong field |
| T3 | e92f039a | `run wide --seed 99003 --minutes 2 --rate .06 --rest 10 --heal 300 --no-wipe`, with two more datasets than today. Only a server's empty disk had its turn | **5, 48 and 53 broke:** 10 calls for changes failed, 24 calls ended late, and 10,553 writes failed. 48 nodes with TLS overloaded the five cores, at a load average of 508. All 1,864,493 values were right |
| T4 | e92f039a | `TINY=1 run calm --seed 99004 --minutes 1 --rate .04 --datasets packed,lists`, with the new reads | Nothing broke. Exit 2, as it was too short for three promises. `PlantsTest` keeps this record |
| T5 | 962a8a51 | `TINY=1 run upgrade --seed 99005 --minutes .5 --rate .05 --crashes server:restart_all --faults pause_leader`, with four datasets and the new reads | Held, in 38,495 saved writes and 764,254 values |
| T6 | 7c7e9b4d | `TINY=1 features.py nodes --seed 99006 --tls --ranking --loss --minutes .8 --rate .15 --faults pause_leader,kill_region,kill_log` | Held, in 69,887 answers, through a killed log node, an accepted loss and a killed region. A first try stopped before any traffic, since the script didn't log in |
| T7 | 0bcfc028 | `run disks --seed 99007 --servers 3 --minutes 3.5 --rate .04 --faults empty_server,cut_region,restart_all,kill_server`, with four datasets and the new reads | **5 broke in three calls: H1860.** All 2,019,596 values were right |
| T8 | 79a476df | `TINY=1 features.py upgrade --seed 99008 --minutes .3 --rate .15 --crashes server:restart_all --faults pause_leader` | Held, in 36,015 answers and 53,820 messages of feeds. Five old commands were refused by name |

**[H1860](bugs/H1860-changes-in-a-region-that-is-cut-off.md)** was fixed before the last check. In a region that had just been cut off, each consumer had one call fail after 10 s, while gets were answered. The client had spent the whole time on replicas abroad.

**T1's failed reads were my mistake.** With one server a region, `kill_server` kills them all. I had also edited the checkout, so that the run's commands waited for a build.

**T1's flagged values** were all in one dataset, and in the version that its accepted loss had made. A checkpoint from the lost period may keep that period's writes, and the script looked for one only after the acceptance.
By then a newer checkpoint was served. The group's other member had kept one, which was first seen served at 193 s. With kept writes up to 190 s all values fitted, and with 188 s, 1,822 didn't. I infer the kept checkpoint from that, and didn't see it.

## What I changed in the checkers

Before, no record had the features that this release added. Regions had four servers, which never scatter. No value of `run` was both large and like the others, and only HTTP made the new reads, without TLS. `run upgrade` no longer compiled against 0.5.0.

- **The profile `wide`** has TLS, 12 servers a region, reads of 100 keys, values of 2 to 10 KB, and the new reads in Java. Those are judged by the same model as a get.
- **Each feature has its own count,** and the run fails with too few. A read is wide if its trace names four servers that answered. A dataset is scattered if each of its servers began with four neighbours, where slices give two.
  A push is compressed if its manifest says so, and a put if its record in the log does.
- **A refused kept version** counts as a failed read, unless a controller says a second later that it has gone. It is also excused if no controller answers.
- **`features.py`** now takes the kept checkpoint from its first sight of the accepted version. That followed T1's failure. What such a checkpoint may keep is unchanged.
- **In an upgrade** one region's recorder now runs this release, since the old one can't read the log's compressed puts. The other two still run 0.5.0.

Another tester read these changes, and found them stricter. The judging classes name none of the product's, which `IndependenceTest` checks. The recorder does use the product's code to unpack the log's records.

**The checkers can fail.** `run` has 43 plants, of which eight are new: a garbled compressed value, three faults of kept versions, a row that a list lacks, and three faults of consumers.
`PlantsTest` finds a place for each in its two records, and all are noticed. On T6's record, `judge.py --plant` noticed all 13 of its own. On W's, 40 plants had a place, and all were noticed.

## Verdicts

*Held* means that these records show no violation, and no more. *In part* says which part they tried. The figures are W's unless another run is named.

| Promises | Verdict | Evidence |
|---|---|---|
| 1 | Held | 527,635 saved writes of W, U and D found in the log. F: final scans |
| 2, 12, 19 | Held | 11,377,724 values in W, U and D. 133,529 reads of a pushed version. F |
| 3, 24 | Held | 2,732,962 values in sessions, and 358,010 after the session's own write. U: 129,354 through a Redis pool |
| 4, 32 | Held | 65,849 batch-gets near a swap, and 129 versions |
| 5, 49 | Held | 101,477 reads during faults, and 317 of new clients. Reads with short timeouts aren't judged, nor are outages of all nodes |
| 6 | Held | 151,846 answers. F, U, D |
| 7, 10 | **Broken once on full cores, in the drained region: H1861.** Held otherwise | D: 1 of 129,552 steady reads. W: 39,976 steady reads, and 21,215 in a drain |
| 8 | Held once writes stopped. **The checker reported it once,** for the damaged file above | 18,830 scans and verified replicas. F, U, D |
| 9, 35 | Held | 34,414 reads and 5 pushes without a region |
| 11 | Held | 9,002 reads. F |
| 15, 16, 17, 25 | Held; `tarn write`'s part of 25 not tested | 6,136 refused writes, 2,895 of unknown outcome, and 11,569 in sequences |
| 18, 20, 21 | Held, with right clocks | 153,548, 115,731 (D) and 3,946 values that the rules decided |
| 22, 23, 27 | Held, with right clocks | U and D: 318,933 expired values. W: 87 cuts |
| 28, 29, 30, 31, 34 | Held | 18 pushes given up; 140 reads of a held push, 8,274 beside a canary, 66,349 of a rollback, and 30,949 after a swap |
| 33, 36 | Held; trimming too little not tested | 46,590 reads of a checkpoint, and 192 trimmed partitions |
| 37-41 | Held | 765,758 keys named twice, 1,662,771 confirmed and 42,825 cached; 4,483 embedded reads; 4 listeners' copies |
| 43-47, 60 | Held; no refused schema was tried | 38,466 placed writes, 23,491 large replies, 13,671 projections, 28,077 reads of HTTP and Redis, 36 exports, and 149,881 reads after a new schema |
| 48 | **Broken once on full cores: H555.** Held otherwise | D: 1 of 194,366 calls. W and U: none of 373,074 |
| 50, 89 | Held; 89's exceptions not tested | U: 3,437 reads around the death of all controllers |
| 51, 52 | Held | 13 faults, of which the slowest healed in 39 s. U: 24. F: 9 |
| 53 | Held | 232,920 writes judged in W, U and D. In D a write of a healthy region took 26 s, but was not sent in the period that is judged. W's slowest took 8 s |
| 54 | Held | 151,970 reads |
| 55, 81 | Held in part: one server's files, and no damaged log; `explain` not tested | 3,893 reads after the damage, and the report above |
| 65, 66, 85, 86, 95 | Held in part: a drain, pauses, cuts, a log node's empty disk and restarts in turn. No wrong clock, slow disk or slow region | W, F, U |
| 83, 182, 183, 184 | Held in part: writes were refused until the loss was accepted, and later ones count | F: 1,967,281 values after it |
| 98, 99, 101, 102, 161 | Held in part: with one label, and rollbacks by name | F: 30 patches, and 4 pushes at a pinned cut beneath newer ones |
| 106, 107, 108, 111, 112 | Held, over HTTP; no abort of a group | F: 27,888 reads of a whole group, and 10 activations |
| 114, 116, 118, 125 | Held in part: gets, lists and consumers over HTTP | F: 37 erasures, and 57,560 values of erased keys |
| 121, 141, 142 | Held, for two doublings | F: 8 doublings under traffic |
| 128, 129, 130, 134 | Held for `ingest` and reruns of `write --feed`; Spark and refusals not tested | F: 171,127 messages, with feeds killed or frozen 41 times |
| 145-148, 227 | Held in part: sums and sets, restored in place; 227's refusals not tested | F: 19 restores, and 941,664 values over a backup |
| 158 | Held in part: no run made two versions | F: 57 pushes with `--id` |
| 165, 166 | Held | 2,625 writes of unknown outcome. U: 3,938 whose caller hung up, and 7,508 of closed sequences |
| 176, 177 | Held, from 0.5.0, without TLS | U, with Java clients of 0.5.0 in two regions. Feeds crossed an upgrade only in T8 |
| 213, 214 | Held | 10,109 reads of an earlier version. F: 8,764 by number and 1,324 by label, in sessions |
| 215 | Held | 12,498 lists. F: 162,981 listed rows |
| 217, 218, 219 | Held; erased prefixes not tested | 1,091,295 rows and 567 whole copies. F: 632,538 rows, 344 resets and 24 final copies. U: with expiry and ordered writes |
| 221 | Held | 1,442,662 values of compressed pushes, and 161,719 of puts that the log had compressed |
| 223 | Held | 146,590 reads of datasets whose servers each had four neighbours or more |
| 225 | Held, for 12 servers a region | 5,562 traced reads of 100 keys over TLS, each answered by four servers or more |

**Not tested:** 13, 14, 26 (Spark), 42, 56-59, 61, 62, 64, 67-80, 82, 84, 87, 88, 90-94, 96, 97, 100, 103-105, 109, 110, 113, 115, 117, 119, 120, 122-124, 126, 127, 131-133, 135-140, 143, 144, 149-157, 159, 160, 162-164,
167-175, 178-181, 185-212, 216, 220, 222, 224, 226, 228 and 229. 63 is withdrawn. [The check of 0.5.0](last-check-0.5.0.md#not-tested-by-my-runs) names their subjects, and points to the project's tests.

Twelve servers a region don't show how reads behave among hundreds. Power loss, wrong clocks and overload were not tried. My runs don't aim at the [known issues](../docs/known-issues.md), and *held* doesn't outweigh them.

## The new promises

| Number | Promise |
|---|---|
| 213 | A read that names a kept version or a label answers from exactly that version, or gets `NOT_FOUND` once it has gone |
| 214 | Such a read shows a session's writes, and neither applies nor changes its version |
| 215 | A list has the rows that a get would find, in key order, with a get's version, lag and session |
| 216 | A list can be ordered, limited or ranked, and a long one is refused |
| 217 | A consumer that applies every answer ends with exactly the dataset's rows |
| 218 | A changed row is what a get returns, no key goes back, the lag is true, and no canary is followed |
| 219 | A token works in any region and can be used again, and parts share the keys |
| 220 | A growth or a checkpoint causes no reset, and a consumer holds back no trim or purge |
| 221 | Compression changes no value, in a push or in the log |
| 222 | A push is compressed by default where that pays |
| 223 | New datasets are scattered in regions of 12 servers, and keep the eight promises |
| 224 | `tarn dataset scatter` moves a dataset under traffic |
| 225 | A batch-get from many servers keeps the promises, over TLS too |
| 226 | Jobs must state their facts, and a confirmation covers one incident |
| 227 | A restore keeps the writes from its cut on, and refuses other writers until its feeds have caught up |
| 228 | A Redis cluster client can't split a call, and counts are exact beside ordered writes |
| 229 | A certificate states its role, and erasing is a right of its own |
