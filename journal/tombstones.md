# The user says what a tombstone means

## The problem

A Kafka tombstone has no columns, so in a dataset with `--order-by` its only time is the message's. If that is the time of sending, a late tombstone deletes a row that was
made again since. Nothing in the topic or in a push shows which time it is (`bugs/S612-tombstone-deletes-a-newer-row.md`).

Release 0.5.0 inferred when the answer didn't matter: while the topic was the dataset's only writer. That took a flag in the control state, a report from servers, a round trip to all
replicas before each batch with a tombstone, and a call to the controllers before another writer's first put (H889). A race remained (S612).

## Options

| Option | Result |
|---|---|
| Guard tombstones in the replicas' fold | Built earlier, as `trials/S612-guard-in-the-fold.patch`. It closes the race, but every ordered put must then load the marks |
| The dataset declares its one topic, and refuses other writers | Not built. It forbids the common case, a nightly push beneath a change stream |
| `ingest` stops unless `--tombstones` is `timestamp` or `skip` | Chosen. Nothing is inferred, so nothing can race. A topic that is the only writer now needs one option |

The option also replaces the check `merged-tombstones`. That check feared that a delete takes a pushed row's order, so that later fields are ignored as late. If the timestamp is the
delete's time, such fields are older than the delete, and ignoring them is right.

## During the upgrade

A running feed of 0.5.0 trusts the stored flag `only_writer`, which nothing maintains now. Fencing such feeds when the format is raised would leave them unguarded until then, and a client of
0.5.0 would ask the controllers before every put for as long as the flag stayed. So any command on a dataset clears the flag, and new replicas never confirm it. The old feed then stops, or waits, at its next tombstone.

## Limit

A user may give `timestamp` for times of sending, and add another writer later. The refusal and the manual state the condition.
