# The independent check of release 0.4.0

A model that wrote none of Tarn's code made this check. It listed the promises of the brief and the manual, recorded clients while nodes failed under load,
and judged the records with checkers that share no code with the product's own.

**The check failed.** Both runs with an accepted loss of the log gave wrong answers after the acceptance. In both, `tarn ingest` counted messages twice, and the sums
stayed wrong. No run showed a wrong answer or a lost write without such a loss. Two other runs broke promises that depend on timing, in five calls altogether.
Nothing was rerun on that code. [A shorter check](#after-the-fix-of-w552) followed the fix of W552, and failed too.

The commit is **d45a1767**. The drill and `crowd-overload` ran on **114be33a**, whose main code differs only in the benchmarks' load generator.

## What broke

Times are seconds from the start of a run's traffic. The causes are guesses, and none was confirmed.

**W553: a loss that reaches back to the end of a restore makes `ingest` count the backup's messages twice** (run F2). The restore ended at 114 s, the log lost 114 to 142 s,
and the loss was accepted by 180 s. From 195 s to the end, 177,797 values were wrong, in 1,174 of 1,175 keys. In the 25 keys that were listed, the excess was exactly the
messages of about the first 30 s, after which the backup was made. `tarn verify` passed, since all replicas agreed. Perhaps the surviving log lacked the rewound marks.

**W551: after an accepted loss, `ingest` counts the last messages before the lost period twice** (F1). The log lost 194 to 225 s. From 272 s to the end, 18,991 values were wrong,
in 100 of 1,190 keys. In the 12 keys that were listed, the excess was the messages produced at 193.5 to 193.7 s. The served checkpoint was one whose topic the log had lost. Perhaps it held writes
past the log's surviving end, while the marks went back to that end. [marks.md](marks.md#losses) admits another double count after a loss, which the guide to feeds doesn't mention.

**W552: keys that were erased before the lost period were read for 2 s after the acceptance** (F1, 26 values). The one that was traced had been erased 135 s before that period. The manual allows this
only for an erasure among the lost records. Perhaps the copy of the erasure that a checkpoint appends was lost.

**W554: a key whose erasure was lost read as a row that its version never had** (F2, one value). The manual lets that key show again. But it showed the full push's row, though a patch owned the key.
Perhaps patches were merged in the lost period, without the erased row.

**H550: two write calls were refused as `OVERLOADED` with no fault on** (R1). They were sent 7 s into the traffic, and waited 10 s for earlier writes to their keys. Neither was applied.

**H555: three reads failed or ended late while a lost region came back** (R2). One read in a session failed with `SESSION_AHEAD` after 10 s. Two reads with timeouts of at most 0.2 s ended after 1.1 and 1.4 s.

R2's eight cores were 93 to 100% busy whenever they were sampled, and R1 had the same load on the same cores. So starvation may explain H550 and H555. It was the check's mistake to give those runs too few cores.

After an accepted loss, `tarn restore` also refused each of six tries with a new backup of the ingested dataset, because the backup didn't say which messages it had. The guide to backups doesn't name that case.

## The runs

The scripts are in `lab/check/`, and run from a folder that holds `./tarn`. Each run had three regions on one machine of 32 cores, beside other runs and jobs that shared its disk.

| Run | Command | Cores | Result |
|---|---|--:|---|
| R1 | `run disks --seed 55103 --minutes 3.5` | 8 | H550. 850,987 saved writes and 4,048,107 values were right |
| R2 | `run regions --seed 55104 --minutes 7 --rest 5` | 8 | H555. 1,647,442 saved writes and 6,320,843 values were right |
| F1 | `features.py calm --seed 55101 --minutes 4 --loss --faults kill_server,pause_leader,kill_log,old_server,empty_server,pause_controller,old_log,empty_log` | 8 | W551 and W552, in 166,902 answers. The script failed before its final scans |
| F2 | `features.py regions --seed 55102 --minutes 3.3 --rate .7 --loss --faults kill_region,cut_region,destroy_region,freeze_region,budget` | 10 | W553 and W554, in 141,056 answers |
| Drill | `tarn bench drill local lab/verify/drills/small.toml --tls --servers 6 --set clients=100 --set recorded_rate=200 --set load.reads_per_second=500 --set load.writes_per_second=100` | 12 | Passed, with 100 clients a region. Its latency was not judged |
| Crowd | `tarn chaos crowd-overload --seed 55106` | 16 | Passed, with every demand met |

Only the product's own checker judged the last two. The other runs were too short for all of their profiles' faults. These are the ones that happened:

- **R1:** a controller's old disk, a region's controllers and a server on empty disks, a change of the replica count, and the loss of all but the log.
- **R2:** a region frozen, cut off, cut one way, drained and rebuilt, and down beside a server in each other region; a cut link; and the loss of all but the log.
- **F1:** a server paused, servers killed, a server's old disk; a log node killed, on an old disk and on an empty one; and the accepted loss.
- **F2:** a region killed, destroyed, cut off, and down beside two more servers; the accepted loss; and all servers wiped.

Feeds were killed or frozen 34 times in F1, and 30 times in F2. Those runs have a checkpoint age of 10 s, so a checkpoint within the lost period is far likelier than with the default of a week.

## The promises

| Promise | Checked by | Result |
|---|---|---|
| Saved | All runs; F1 without final scans | Held, but for the writes that were given up on purpose |
| Written | All runs | **Broken after an accepted loss**: W551, W553, W554 |
| Forward, and a session's own writes | All runs | Held |
| One version | All runs | Held |
| Served | All runs | **Broken once**: H555 |
| Lag; Fresh | All runs | Held |
| Converged | All but F1 | Held |
| A lost region blocks no push; a drain starves no stream | R2 | Held |
| A paused leader repeats, reorders and loses nothing | Drill; a paused server in F1 | Held |
| Writes go on | R1, R2 | **Broken twice**: H550 |
| Requests end by their deadlines | R1, R2 | **Broken twice**: H555 |
| Refused writes never count; writes and sequences keep their order | R1, R2 | Held |
| A write is never sent twice; event times | R2 | Held |
| Write ids, merges, event order and expiry | R1, R2 | Held |
| Cuts, held pushes, canaries, rollbacks and version numbers; the stream counts on the right base | R1, R2 | Held |
| Checkpoints change no value; the log is not trimmed too far | R1, R2; the first also F1, F2 | Held without a loss. See W551 |
| Caches, conditional gets, embedded readers and listeners, projections, large replies, HTTP, Redis, exports, new clients and schema changes | R1, R2 | Held |
| The cluster recovers by itself, and no node crashes | R1, R2, F1, F2 | Held. The slowest recovery took 98 s |
| Patches | F1, F2: 31 patches | Held, but for W554 |
| A pinned cut stays valid, and newer patches stay on top | F1, F2: 4 such pushes | Held |
| One call reads one version of a group; labels | F1, F2: 61,115 such calls | Held |
| `write --feed` counts each row once | F1, F2 | Held, also across the loss |
| `ingest` counts each message once | F1, F2 | Held through kills, freezes and restores. **Broken after an accepted loss**: W551, W553 |
| A restore gives the backup, with later writes on top | F1, F2: 20 restores | Held. See W553 |
| An erased key stays absent | F1, F2: 55 erasures | **Broken after an accepted loss**: W552 |
| Growth changes no answer | F1, F2: 16 doublings | Held |
| An accepted loss drops only the lost plain writes, and later ones count | F1, F2 | Held |
| The promises hold under TLS | Drill | Held |
| Overload and quotas spare other datasets | Crowd | Held |

These were **not tested**:

- Wrong clocks, power loss, damaged or full disks, slow regions or disks, all controllers down while the rest runs, and three voters a region.
- Shortened tokens, placement and erasure by prefix, scores, Redis transactions, Python, Feast, Spark and S3.
- Changes of members, upgrades, an existing Kafka, rights, conversions of input, monitoring, and the brief's speed and size.
- The purge of erased bytes and the restore of a group, other than by the scripts of fixed bugs below.

## Scripts of fixed bugs

35 scripts were run again, for mechanisms that this release replaced or added. They are not in the repository. 33 didn't show their bugs:

- **Losses:** S11, S12, S440, W3 (two scripts), W416 and H521.
- **Feeds and restores:** S17, S19, S418, S419, S421, S525, S526, W420, W523 and W524.
- **Versions, growth and erasure:** S71, S72, S424, S427, W119, W410, W411, H412, H413 and H423.
- **Reads and writes:** W1, W2, W4, W23, W24 and O18.

Two gave no verdict. W18's kill came too late to set its case up. W6's script failed while it waited for a checkpoint to raise the version's number, which checkpoints no longer do.

## The checkers, and their own faults

`run` is the earlier releases' recorder and checker. It was changed only for today's control state, and for checkpoints that keep their version's number. `features.py` and `judge.py` are new.

`--plant` spoils a record, and the checker must then report it. On R1's record, the checker noticed all 28 plants that had a place, of 29. On F2's, `judge.py` noticed five of its first six.
It missed a lost message, since that was planted in a value which W553 had made wrong already. Moved to the other feed, that plant was noticed. So were the last three, which were judged on only the first part of the record to save time.

- F1 ended with an exception in `features.py`, which couldn't tell which controller to pause. Its record up to then was judged, and the script was mended before F2.
- Two small trials of the scripts ran on 56ae7e89, on two cores that they shared with a test suite. Neither showed a wrong value. In the first, 121 write calls failed. In the second, commands timed out, and
  `ingest` stopped after a backup without marks, as the manual says it does. The script now waits for the feed before its first backup.

## After the fix of W552

Two short runs with new seeds checked **cd6c4309**, on 12 cores each. Both ended with final scans, before and after all servers were wiped.

| Command | Result |
|---|---|
| `features.py calm --seed 55107 --minutes .8 --rate .5 --loss` | **Broken**: 3 wrong values in 72,827 answers |
| `features.py calm --seed 55108 --minutes 1.5 --rate .5 --faults pause_log,empty_server,restart_all` | Held, in 57,847 answers |

After the acceptance, one key read three times as the full push's row, though a patch owned it. That key's erasure was among the lost records, so this is W554 again.

W552 didn't show in 8,735 values of erased keys. That is weak evidence, since only one of the two earlier runs had shown it. W551 and W553 didn't show either, though they have not been fixed.
The option `--restore-last` was added to aim at W553, and has never been run.
