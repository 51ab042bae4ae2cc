# An independent test of the change feed, and of the hour's other changes

A model that wrote none of this code read it for places where two features meet, and then tried those on real processes. It had three or four shared cores for
50 minutes. The scripts are in [trials/bugs](trials/bugs/), and each says how to run it.

## What it found

| Find | How | End |
|---|---|---|
| W1770. A consumer applies an answer, dies before it saves the token, and the version is rolled back. It kept the bad rows for good | Reading. It was fixed before the script could run, so the script was seen only to pass | A token now accounts for every version since its own ([the design](change-feed.md)) |
| [W1771](bugs/W1771-a-version-that-came-and-went.md). The same for an embedded listener whose scan reads a version that then goes | Reading for W1770's kind. The script showed it for a patch and for a push | Fixed, and the script passes |
| A listener no longer gets `onSwap` for a patch or a renumbering, which release 0.5.0 promised | Reading that release's manual | Kept on purpose, with an upgrade step |
| A page that meets a swap logged "can't use its files" | The servers' logs | Fixed for a version that is no longer served. The warning still comes, at a swap, for a store of deltas that "is closed". No answer was wrong |

Both wrong answers came from comparing only the two ends of a history. The random schedules had consumers that go back to an old token, but always with that token's rows.

## What held

| Script | What it did | Checked |
|---|---|---|
| `change_consumers.py`, one region, two whole runs | 16 datasets: placed, expiring, ordered, labelled and unstreamed, with checkpoints of 20 s, purges, patches, repeats, rollbacks, growths, restores and new schemas. In one run consumers lost tokens | 1,025 whole copies, 1,667 gets and 798 lists. A third run of 11 datasets had no find either, but its cluster was stopped by mistake just before its end |
| The same, three regions | 4 datasets, with 7 kills, pauses and wipes | 255 whole copies |
| `change_corners.py` | Empty and zstd-like bytes, rows of 32 and 72 MB, 2 to 13 parts through growths from 3 to 24 partitions, canaries, ledgers, erased prefixes of 9,000 and 11,000 keys, a dataset made anew, timeouts of 1 ms, 13 odd requests | Each copy, and whether it was reset |
| `feeds_of_files_made_anew.py` (S1701) | About 20 restores in place, anew, under another name and after `--forget`, often while the feeds were behind | 32 writes were refused, and none of 28 was saved early |
| `log_nodes_die_together.py` | 6 rounds of killing one log node beside a paused one, or all three and then two again, under puts that the log compresses | 3,468 saved writes in each region, and again after all servers were emptied |
| `rebuilds_whose_donors_fail.py`, with TLS | 2 rounds of emptying two of a region's three servers, and pausing and killing donors after about 10 of 100 MB | 3,571 gets of 50 keys, 14 snapshots, and `tarn verify`. 35 gets were refused; half of all had 20 ms |
| `lists_and_spans.py`, on that cluster | Only 3 patches and a write, since the cores were full | 180 lists and 94 gets of kept versions, and 3,929 wide reads |

With `PLANT=1` the consumers drop rows, and the script says so at once. Datasets with `--ttl` or `--order-by` are compared with gets, and all others with the script's own model too.
The resets that seemed to have no cause were traced in one run. Each came just after a new schema or a repeat.

## Not tried

- Two live processes of one log node, against `PresumedSessions`. By reading, a twin that keeps asking can now win when the quorum changes its leader, where it was refused before. That fences the first process as a timeout would.
- Trims and backups of compressed streams got only what the consumers' runs drew: four datasets of large values with short checkpoints.
- A real power cut. A kill keeps the page cache.
- Consumers through an accepted loss, in a group, or beside servers of release 0.5.0. The recorded check has the first two.
- One race, seen only by reading: the client alone asks whether a rolled-back patch has been rewritten. If its state is behind the server's, the keys of an erased prefix that only this patch had might not be told. It was later shown, and [fixed](bugs/W1840-consumer-keeps-an-erased-prefix.md).

## The changed tests

These lost or changed lines after 583942b1.

| Test | As strict as before? |
|---|---|
| `NativeMemoryTest` | Yes. It may try 50 fills, but a planted fill in one piece failed all 50 |
| `GetQueueTest` | Yes. The limits are the same, the waits now come from the real estimate, and hiccups fall both within and between turns |
| `CoreAlarmTest` | Yes. A calm thread now sets an alarm by design, and the test bounds how often and that it never rings between steady gets |
| `ResendRulesTest`, `RestoreUser`, `RestoreSchedulesTest` | Yes. They add cases, and the old schedules draw as they did |
| `ErasureModelIT` | Stricter, since only a restore or a loss may close the dataset |
| `MoveFromKafkaIT`, `PeerTest`, `RepeatedCallsIT`, `HttpTest`, `ManualLinksTest` | Yes. They follow a new step, argument, call or page |
| `judge.py`, `features.py` | Yes. Only a consumer's answers are spared the label's check, and the lag's while they have `more` |
| `RankingSchedulesTest`, `LifecycleUser` | It wasn't: eventful schedules, which retire versions early, had replaced most of the old ones. Its author put those back |
| `RestsTest` | It wasn't: it no longer asked whether Tarn knows the quick compiler's thread. It does again |
| `FeedModelIT` | It wasn't: it said `--caught-up` for any awaited feed. Now a topic must say so itself, and so must a feed of files in its own dataset |
| `HeavyBugsIT` | H1400's case is stricter. H1420's is a racy known bug again, so it can't fail on Fresh |
| The drills' files and the benchmarks | They are no tests. The drills have other loads, so their figures don't compare with earlier ones |

`FeedModelIT` runs only with a seed, and had not run since a loss began to close a dataset. With seed 1, two of its three cases passed the stricter check. The third failed, since it sent a
new run of a file while a stopped query was still awaited. Tarn rightly refuses that, though only after a long wait and with "No controller confirmed the change in time" before the true reason.
After a loss the model now sends only the old runs, and still compares their keys. That case then passed, in one run. Nobody else has checked this change.
