# H15: one very wide row stopped its partition, or failed each checkpoint

**Found by** a tester, a model.

**How it showed.** Four sets of 25,000 fields each, of 510 bytes, stopped the partition on every replica. With two such sets every
checkpoint failed.

**Cause.** Each small part stayed in its delta, whatever their sum. So a delta could pass a stream entry's 48 MiB, and a base
entry's 16 MiB.

**Fix.** A delta keeps at most 1 MiB of them, and the rest lie apart (`InlineRoom`). A partition that had stopped folds its deltas
again at the upgrade.

**Cost.** A read of such a row takes a look-up for each part. A delta still has some 50 bytes and two names for each field, so
several hundred thousand changed fields of one key are kept in pieces ([O16](O16-schemas-records-mappings.md)).

**Test.** Two cases in `GrownRowsTest`, which were expected to fail before the fix. The tester's scripts no longer show it.
