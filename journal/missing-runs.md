# Missing runs: a feed of files remembers which run followed which

## The problem

Release 0.6.0 kept a feed's highest run and the number before it. A restore sets that record back, so every missing run looked new. Run 3 was taken before run 2 and shut it out
([S1894](bugs/S1894-a-later-run-shuts-missing-runs-out.md)), a scheduled job's next run ended the wait, and a run was taken with any file. The same new run ended the wait after a loss.

## The options

None was timed. Only the last was built.

| Option | Verdict |
|---|---|
| Keep only the awaited run's predecessor, as the report proposed | It proves the last step alone. With runs numbered by the hour, each change of day among the missing runs needs a confirmation, and no file can be checked |
| Ask before each run whose number is not the last plus one | The same questions, and users learn to confirm them unread. It remains the fallback |
| A hash chain over the runs | Its size is fixed, but it shows a wrong order only at the end, when the rows have counted |
| **Keep the numbers and checksums of the last 256 runs** | Chosen. The record is bounded, and forgetting is safe: it leads to a question, and never to a run that counts twice, since the highest number still decides that |

`RunHistory` answers from the feed's record, and then from the one that the restore put into `Resends`. `RunOrder` is the one rule for both ways into a missing run: a higher run after a restore, and a lower one after a loss.
It goes by the marks and not by the record, since a loss can come while the runs are being sent again.

The controller refuses a run above the awaited one. It also refuses a run of release 0.6.0's command that isn't known to be next. An accepted loss awaits every feed, so the command ends the wait by itself if the marks show
that nothing was lost. Otherwise each loss would stop every scheduled job, which 0.6.0 didn't.

While reading, one more case turned up. A run that begins a new epoch, as after a loss or on inputs of 0.5.0, was noted as the feed's first. After a further loss it was then taken without a question, and an earlier run could be confirmed and count twice.
`unmarked_through` now refuses the earlier run, and the later one asks.

## Feeds that began after the backup

A dataset that is made anew knew only the backup's feeds ([S1701](bugs/S1701-resent-messages-in-a-dataset-made-anew.md)).

| Option | Verdict |
|---|---|
| Close every dataset that is made anew until the user says that no feed is missing | It is exact, but every restore in a new cluster would refuse writes until a further command, also for datasets that never had a feed |
| Let unknown feeds join the wait | A feed that is really new would be overwritten by the old messages |
| **Ask the backup's dataset** | Chosen where the cluster has or had it. `SentFeeds` keeps the feeds of deleted datasets, up to 128 KiB in all. The record also gives the order and checksums of the runs |
| **Stop an unknown feed of files that comes after other writers** | Chosen for the rest. It can't put the runs beneath the newer writes, but nothing is undone unasked. It reads the stream since the restore, so a feed that comes first is not asked |

A topic's default consumer group has the dataset's id in its name, so the first feed with the same topic and rules is awaited in the old one's place.

## What it costs

A feed's record grows by 9 to 17 bytes for each run, up to 256 runs. Each `tarn write --feed` asks the controllers once more, and an awaited feed asks the replicas for its marks. A refusal for the order takes 3 s, since replicas may lag.
Where no record has the runs, as in another cluster, each gap in their numbers needs a confirmation.

## What it leaves

A dataset that release 0.6.0 deleted is taken to have had no later feeds. A file can't be checked if no record has its run.
