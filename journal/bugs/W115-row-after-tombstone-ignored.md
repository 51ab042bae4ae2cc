# W115: under `--order-by`, a row that followed its key's tombstone was ignored

**Found by** a reviewer, a model. With a source one second behind, 100 of 100 live keys were absent.

**Cause.** A tombstone was ordered by its message's timestamp, which says when it was sent, and rows by when their events happened.

**Fix.** A tombstone is a delete without an order. Replicas have always applied such a record, and left the key's order as it was, so no format changes. Only the client refused to send one.

| Option | Why not |
|---|---|
| The feed remembers each key's last order | It would not know pushed rows, or rows from before a restart |
| The feed reads the row first | A read for each tombstone, the read right, and a race with its own writes |
| Delete only rows that are older than the message's timestamp | It would protect another writer's newer row from a feed that is behind. But a source whose clock is ahead would lose deletes, and it needs a new stream format |

**A wrong guess.** That order depends on the version beneath. A tester, a model, pushed a dump from after its cut, so the tombstone met a newer row and took its order (S101). Whole rows heal, since the put of
that order follows and wins the tie. Sets between the two were ignored, and their fields lost. So a tombstone among merged rows is now refused.

| Option | Why not |
|---|---|
| A tombstone clears the order | All versions would agree, but any late row would bring a deleted key back |
| It keeps only a streamed row's order | The same for keys that were only pushed. And an addition copies the pushed order into the key's delta |

**Cost.** A tombstone now deletes its key whatever the row's order, as it does in Kafka. Order columns that aren't timestamps take tombstones too.

**Test.** `MergingFeedsIT.lateRowsAndDeletesAreIgnoredByTheirOrder`, which had asserted the wrong result, and `ScreenTest.stopsAtATombstoneAmongOrderedRowsThatAreMerged`.

**Rerun.** Its script no longer shows it, in one run.

## The bound

The tester then showed that whole rows don't heal either, if the push stamps its rows with its own time (S102), and that an old tombstone from before a topic's growth deleted newer rows (W151). So the option that was
turned down first, a bound by the message's timestamp, was built after all, and replaces "Fix" and "Cost" above. The record's `deletes_up_to` needs stream format 4. As in 0.3.0, the order column must be a timestamp,
and a row that is dated after a tombstone's message is spared.

**What is left.** A row whose time lies between a delete's event and the sending of its tombstone is deleted if the tombstone comes after it, as from a push. A put of that order in the stream heals that, and sets don't, so their refusal stays.
