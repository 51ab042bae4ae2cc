# S54: some replays with ids pass unseen

**Found by** a tester, a model. What is open was read in the code.

**How it showed.** Two groups fed one topic in turn, and the feed went back to the first over 10 minutes later. A tombstone counted again, the row
after it was a repeat, and the key was absent.

**Cause.** Only a new or moved group was taken for a replay.

**Fix.** The group's note says when it last wrote, and the backlog of a group that comes back is treated as a replay, with
[W87](W87-hold-outwaits-own-ids.md)'s check. That takes the read right, or each such start would have to wait. The check looks only at ids from the group's absence,
so an ordinary restart doesn't outwait its own. It begins when the first of those can be forgotten, 9.5 minutes after the group left.

**A wrong guess.** At first this held only after an absence of 10 minutes, and not for a group that had stopped within a batch. One that came back sooner could still fall behind.

**Cost.** Such a start waits until 11 minutes after it, if another writer sent ids to the keys of its backlog meanwhile, unless both only add. After a short absence
that is the absence and about a minute, and only if the backlog lasts that long. A start with a backlog reads the stream up to its first recent id. The note has one more field.

**What is open.** To a replica, a forgotten id and a new one look alike, and a loader doesn't see:

- a group that falls 10 minutes behind another while both run, or in a second absence within 11 minutes, if it wrote between the two. It would have to tell the other's ids from its own and from any third writer's, and then wait for as long as the other runs;
- old rows in a run of `tarn write` that begins with a new or recent row, when the recent rows come in the next run. Looking all of a run's rows up in the whole stream would delay a rerun until it is too late;
- keys outside the sample, once a dataset remembers more ids than `tarn write` has room for.

**Why replicas can't mend it.** A key gets B, then X, then B again, and X's id is not remembered. If X is new, the second B is a late duplicate and must not count. If X is a replay of a row from
before B, the key must end with B. The recent records are the same, so only a memory of X tells the two apart. Ids are opaque, so that takes some bits for each id ever sent.

| Remembering, at 150,000 ids a second | One copy, at the index's 32 bytes | At 5 bytes, the least that drops under one new write in 2^40 |
|---|--:|--:|
| 10 minutes | 2.9 GB | 0.45 GB |
| A day | 415 GB | 65 GB |
| A week, Kafka's default retention | 2.9 TB | 454 GB |
| A compacted topic, or files | No bound | No bound |

Each replica that may lead needs its partition's share, and each push would have to carry it, as the stream is trimmed. Any finite window only moves the edge: a replay that straddles it loses rows in the same
way, and a loader would have to wait that much longer. A filter of fixed size fills up, and then takes new writes for old ones. "As long as the stream is kept" differs between replicas, which would no longer agree.
And the manual lets an id count again after 10 minutes. What works in bounded memory is an order in the rows themselves, which `--order-by` takes.

**Test.** In `TopicFeedTest`, `aGroupThatComesBackWaitsOnlyIfItsOwnIdsAreForgotten`, `aGroupThatComesBackInTimeWaitsOnceItFallsBehindAnother` and
`soDoesOneThatLeftWithinABatchOrIsRestartedOnceMore`, which fail without the fix, and `aSlowRestartDoesNotOutwaitItsOwnIds`. `aGroupWaitsOnceItFallsBehindAnotherThatRunsBesideIt` is expected to fail.

**Rerun.** The script's case `behind` was not run to its end after the fix. The shorter absence was shown only in those tests.

## Ended by a refusal

Everything above describes release 0.3.0. No loader can see all replays, so `--id` is now refused wherever a replay could undo a write (`IdRules`). The waits went with it, in all three loaders, and so did their tests.

The proposed rule was "refuse on feeds that put or delete, unless `--order-by` orders them". Going through the cases showed three gaps:

| Case | What a replay would still do | Now |
|---|---|---|
| A set, also beside `--add` | The old set counts again, and the recent one is a repeat | Refused like a put |
| A tombstone in an ordered dataset | It takes its row's order ([W115](W115-row-after-tombstone-ignored.md)), so it deletes the row whose repeat follows | Refused |
| Ordered, with `--delete-if` and rows that only add | Additions don't raise the order, so the old delete ties, and wipes sums whose additions are repeats | Such rows need the order column |

Rows of equal order stay unordered. Leaving the ids off ordered puts would mend their replay, but let every late duplicate win its tie, which is the commoner case.
Giving only a row's addition its id would have refused less, but a duplicate would then have set old values again.

A batch that 0.3.0 left unfinished is first finished under its ids. Otherwise the way on, leaving out `--id`, would count its additions twice.

**Test.** `RowWritesTest.takesOwnIdsOnlyWhereAReplayCanUndoNothing`, and in `TopicFeedTest`, `idsOnPutsAreRefusedBeforeAnythingIsWritten` and the two cases after it.

**Rerun.** A feed of 0.3.0 with `--add --id`, whose rows also set a field, was killed within its first batch. The new release finished that batch and stopped. Without `--id` it then read the other 90,000 messages, and all 1,000 sums were right. That is one run.
