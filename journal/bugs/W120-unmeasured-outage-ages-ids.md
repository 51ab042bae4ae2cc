# W120: an outage that nothing measured ages write ids

**Found by** reading the fixes of [O6](O6-clocks-wrong-at-a-restart.md) and W90 side by side.

**How it showed.** Every machine restarts, and most clocks are then ahead. The log takes its time from them, so recent ids look old, and an addition that is
retried within 10 real minutes counts twice.

**Cause.** W90 records the steps that a running log node takes. This jump happens while none runs, and O6 held only expiry back for it.

| Option | Why not, or why |
|---|---|
| Leave it, since the outage may be real | The first judgement. But a retry is likeliest just after an outage, and forgetting too early is a wrong answer, while remembering for longer is not |
| Let replicas heed `unmeasured_until_ms`, as expiry does | Whether a write counts must follow from the stream alone, or replicas that hear of the mark at different times would part |
| **Keep the outage as a step**, from the last time that a log node saved to the new one | Chosen. It needs no new format, and cuts already reach back over steps |

**A second gap.** A leader recorded steps only once its control state said format 4. A log node keeps no control state on its disk, so after just this restart
a record could come first, and the step was then lost behind it. The leader now has that record retried until it has a state. Controllers and servers both
give one, and the control log's own appends don't wait. Keeping the format on the disk would have left the gap open on a replaced disk.

**What a real outage costs, now that it ages no id.** These were checked by reading the code.

| Where | Effect |
|---|---|
| A replica's memory | It holds the ids of 10 minutes in which the log ran, as ever. The outage has no writes |
| `keep_from` and trimming | For 12 minutes after the restart, a cut keeps the stream from before the outage. That is still 12 minutes of writes |
| Deadlines, expiry and cuts by time | They go by the log's time, which is unchanged |
| `ingest` and Spark | They take an id for forgotten by the log's time, and then look for it in the log. That is now sooner than needed, which is safe |
| Replays of puts | No loader waits for ids to be forgotten any more, which is why the objection in W90's first fix no longer holds |
| An application that uses an id again on purpose | Its write is dropped if the log has run for under 10 minutes between. The manual says so |

**Limits.** Without Linux's boot id, every restart of the whole cluster is such an outage.

**Tests.** `TimekeepingTest.norDoesAnOutageThatNothingMeasured` and `TimedAppendsTest.theFirstRecordAfterAStepWaitsUntilItsLeaderKnowsTheFormat` failed before.
`anOutageThatAMachineMeasuredAgesIds` is the control.

**On real processes.** All were killed, every log node's boot id was changed, and all wall clocks were put two hours ahead. 30 additions were then repeated within a minute.
On 0.3.0 all 30 counted again, and now none does, in one run each.

## When no log node has its `clock.gz`

A missing or damaged file looked like a new log's. The outage then aged ids, and all earlier steps and spans of doubt were forgotten.

**Fix.** A node whose stamp shows that Kafka has run reports that it has forgotten the time. If no node at hand remembers, all earlier time counts as one step, as unmeasured and as in doubt.

**Cost.** After such a start, pushes as of an earlier time are refused, and a cut in the first 12 minutes keeps the whole stream. That includes the first start on data of a release that kept no such file.

**Test.** `LostClockIT`, which failed before.

[W90](W90-clock-step-forgets-ids.md) has an upgrade from 0.3.0, and an existing Kafka. The wait for the format went with the first, and so did its test.
