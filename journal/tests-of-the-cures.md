# An independent test of the cures of 0.6.0

A model that wrote none of the code had an hour to make the changes since 0.5.0 lose data or answer wrongly. It read the code where two features meet, and
tried each suspicion on real processes, with four cores of a crowded machine. The scripts are in [`trials/bugs`](trials/bugs). Each exits with 1 if it shows
its bug, and `CONTROL=1` leaves the trigger out. All six finds came from reading, and none from a load.

## What it found

| Id | What happened | How it ended |
|---|---|---|
| S1600 | A nightly push that was served while a restore loaded was replaced without a word, and no rollback was left | Fixed: the push is aborted |
| S1601 | After the restore of a push that gave no time, an older patch replaced its rows | Fixed, but for one case: with `OLD=1`, a backup by 0.5.0 of an undated push that followed a dated one, it still showed at the last rerun |
| S1602 | Beside controllers of 0.5.0, the new command's undated push went by a stored rewind and hid a write. Each release had its guard in the other program | Fixed: the pusher refuses too |
| S1603 | After a restore with `--leave-feeds`, a backup and a second restore, the rerun of a discarded run succeeded and saved nothing | Fixed: the rerun is refused |
| S1604 | After the restore of a backup during which runs had passed, a refusal's own advice skipped a run for good. So did a killed lower run | Fixed: a run waits for the one before |
| S1605 | Messages that a feed sends again landed on top of the writes and patches that the restore had said it keeps | Open. The command and the manual now warn of it, but the behaviour is unchanged |

The scripts of S1600 to S1604 were run again after their fixes, and passed.

## What held

- `running_feeds_through_undone_restores.py`, one seed and one region: a running `ingest` and numbered runs kept exact sums through four served restores and three
  rounds of undone ones, with killed and replaced commands and backups by 0.5.0's command. That seed drew no growth or erasure.
- `feeds_of_the_last_release.py`: unfinished inputs of 0.5.0 with no feed, no run and a run that is no number, before and after a restore. Also a topic's feed across the upgrade, and
  0.5.0's restore of a new backup in format 5. Its kill of 0.5.0's restore came too late, so no feed was left paused.
- `rival_counts_add_up.py`: 3,284 `HSET`s and `HDEL`s of six rivals at the cluster port, through a growth, a patch, a rollback and a server's kill. The counts of eight keys added up. Four
  keys had an unknown outcome, and were not judged.
- By hand: write ids, an erasure and a patch during a restore's load; a group's restore with patches, and its refused rollback; missing and repeated parts; patches and pushes as of an old cut.
- A wrong guess: undated patches of 0.5.0 do have a time, so older data doesn't undo them after the upgrade.

## The checker

Both ran with `TINY=1`, which is one server and one controller a region, at a load average of about 200.

- `lab/check/run nodes --seed 160012 --minutes 2 --rate 0.05` found no violation in 35,431 saved writes and four faults. It was too short to test promise 11, and said so, so it is no pass.
- `features.py nodes --seed 160011` ended in the script, since its fault `roll` needs two servers a region. The same seed with four chosen faults and 1.5 minutes judged 21,205 answers,
  and found none wrong. Its verdict was `broken` all the same, for 151 failed reads. The four that it listed came during `kill_server`, which at this size kills every replica.
  Growths were still running at its end. Both scripts still need a run at full size.

## Seen, and not reported as bugs

- While a deleted dataset with erasures is restored under its name, writes are refused with a question about its ledger, though the command has said that writes are kept.
- Once a patched version is restored into a new dataset, a full push without `--as-of` is taken again, since that version has no patches.

## Not tried

Closes on TLS, certificates and `--tombstones` were only read. Nothing was run on accepted losses, checkpoints, canaries, Spark or embedded readers beside a restore, on a controller's death within
a restore's steps, on feeds that 0.5.0 left paused, on its feeds running into format 6, on real cluster clients of Redis, or on the move from an existing Kafka. `tarn explain` was run once.

## The checker's whole upgrade, run later

A model ran this once, at 74d58fa6, to its end. The machine's load average was 140, and at most 226, and the run had a low priority on eight shared cores.

    lab/check/run upgrade --seed 7301 --minutes 3 --rate .12 --new-clients west

It upgraded 24 nodes from 0.5.0. All log nodes were killed in the middle of that, then all nodes, and all controllers as the format changed. Five more faults followed. All 304,987 saved writes were in the log, and none of 2,215,037 values was wrong.
The record had no hole, so the two missing writes of the run that was cut off did not come back. That run's record is gone, and its cause stays inferred.

**It exited with 1, for promise 53.** Two of 60,040 judged writes, at Redis, were saved and got `OUTCOME_UNKNOWN` with "Another write of the key came just before it, which replicas may have ignored".
Both were answers of release 0.5.0, whose bug [H1386](bugs/H1386-counts-beside-writes-with-ids.md) that is.

- The sentence is in 0.5.0's `RedisRows`, and nowhere in this release's source.
- They ended at 382.1 s and 382.4 s, and the first gateway was stopped for its upgrade at 383.9 s.

No other line was broken. The checker was not changed to excuse old gateways, and the seed was not run again. So an upgrade keeps every promise but for that fault, which the old gateways have until they are replaced.

## The earlier bugs' scripts, run later

[`earlier-results.tsv`](trials/bugs/earlier-results.tsv) has each run with its commit, its adaptor and the load, which was about 100. Rows of 74d58fa6 are from before the [wait for feeds](resends.md), and the others from after it.
[`run-earlier.py`](trials/bugs/run-earlier.py) makes the rows. A script took one to seven minutes here, mostly to start its cluster, so it needs free cores.

- **The rows for losses in the list of 0.5.0's bugs.** S1500, S1502, W1503 and W1506 passed as they are, and S1501, W1504, W1505 and H1507 by their stand-ins, each with its control.
  W1505's stand-in is new. A model that didn't write it [read it](changed-fault-tests.md#the-drills-with-wide-reads-and-the-last-stand-ins), and found it weaker in one point: it doesn't check that the old feed was refused. Its control first had no end, because a feed of 0.5.0 that the log refuses goes on trying. The stand-in now stops that feed after 40 s, and its trigger ran only before that change.
- **The 107 scripts of 0.4.0's bugs.** All ran, and 105 passed. Those of S617 and W662 show their stated [limits](limits.md).
  They ran without their controls, and on seven commits from 74d58fa6 to 0c4357b5. S634's also passes if the erasure is never purged.
  A row without a verdict is a set-up that failed, for a refused option, a missing library, a port in use or starved cores. Each such script ran again once that was mended, and none ran again after a verdict.
  W653's stand-in and the adaptors of H698 and H701 change the set-up. A model that wrote none of them read them, and found them as strict.
- **S1605's script** passed once, in a copy that takes the refusals and then writes and patches after the feeds have caught up. By a mistake in the ports, its topics may have been in another test cluster's log.

Sharing one cluster between scripts was a mistake. Two of them roll the log back through a helper, which spoiled it for three others. Those rows were dropped, and each script now has its own cluster.
