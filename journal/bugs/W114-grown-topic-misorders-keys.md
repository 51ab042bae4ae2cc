# W114: after a topic gained partitions, ingest left keys at an older value

**Found by** a reviewer, a model. After a growth from 3 to 4 partitions, 468 of 1,000 keys were stale.

**Cause.** Producers place a key by the number of partitions, and the feed reads partitions in any order.

**Fix.** Before each batch whose order matters, and after its messages were fetched, the feed compares the topic's count with the one in the group's notes, and stops if it is higher.
The request that checks the topic's id already gave that count. `--grown-at` gives the offsets of the switch. Each member holds its partitions there until the group's commits have reached all of them.

| Option | Why not |
|---|---|
| Read the old partitions to their ends first | Keys move among the old partitions too |
| Merge partitions by timestamp | Producers' clocks differ, and members would have to agree on a time |
| Take the ends at the moment when the growth is noticed | A stopped feed notices long after |
| Offsets for the old partitions only | Left in a command line, they would silently cover the next growth too. Their number now says which count they are for |
| Stop every feed | Additions commute, and `--order-by` orders rows. The options don't show whether a topic has tombstones, so each batch is judged |

**A wrong guess.** At first a member passed the switch once it had saved all below it. A crash within the next commit then left one partition's note past the switch and another's before it, which the next
run refused. The crash test showed it, and a member now commits before it passes.

**Two more, which a tester, a model, showed.** Sets went on in an ordered dataset, and 99 of 200 keys lost a field (S100): the order column drops an older set, and doesn't merge it. Only whole rows
go on now. And the check below took the message's key, which may be a tenant's name, and advised an option that the next run refused (H150). It now takes the row's key, and names both options.

**A growth before the group began** leaves no trace in Kafka. Each process samples keys, and stops at one that it meets in two partitions. It lowers the count in the notes, so that a
restart doesn't slip through. That check is no proof: the two messages may go to different processes.

**Limits.** A broker that hears of the growth later than a producer does can give the old count for that moment.

**Test.** Five cases of `TopicFeedTest`, from `aTopicThatHasGrownStopsTheFeedUntilItKnowsWhere` on, and `IngestPositionIT.stopsWhenItsTopicGainsPartitionsAndThenReadsTheOldMessagesFirst`.

**Rerun.** In its script the feed now stops. With `--grown-at`, a backlog of 23,000 messages across a growth from 3 to 4 partitions left none of 1,000 keys stale. That is one run of each.
