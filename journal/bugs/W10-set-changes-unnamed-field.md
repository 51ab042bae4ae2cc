# W10: after a default changed, a set changed another field

**Found by** a tester, a model.

**How it showed.** A key that a `set` had started read 100 credits, the default. After the default became 0, a `set` of its city
took the credits to 0.

**Cause.** Fields that nothing had given took the defaults of the highest schema among the present changes.

**Fix.** A delta lists the schemas of its writes by first use, and the first gives the defaults, as a put would. Compaction could
drop that first write in favour of a later `set` of the same fields, and replicas would then differ. So a `set` is dropped only
for one of the same run: a stretch of the partition in which all updates name one schema. For a checkpoint of 0.2.0 the lowest
schema stands in for the first.

**Options.** Always taking the lowest schema needs no order, but then an old writer changes the field. Refusing changed defaults
would break schemas that Avro allows.

**Cost.** Sets aren't compacted while writers of two schemas take turns in a partition, nor across a change of its leader. They go
with the trim. Sets that 0.2.0 has compacted may leave replicas with different first schemas, until the next checkpoint.

**Test.** Two cases in `MergedRowsTest`, and `MergeReplayTest`, which failed before the fix. The tester's script no
longer shows it.
