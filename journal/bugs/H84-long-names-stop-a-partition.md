# H84: appends to thousands of lists with long names stopped a partition

**Found by** a reviewer, a model, by reading ([O16](O16-schemas-records-mappings.md)). It was shown on stores, and not on a cluster.

**How it showed.** One key had 7,520 lists with names of 1,024 characters, over four schemas. After a set and five ever smaller appends to each,
its delta passed a stream entry's 48 MiB, and folding failed as in [H15](H15-wide-row-stops-partition.md).

**Cause.** A list's parts are joined only if they are alike in size, and each part repeats the list's name.

**Fix.** Once the names of a delta's parts pass 4 MiB, parts are joined up to 1 MiB whatever their sizes. It then takes a row of many gigabytes.

**Options.** Leaving the name out of later parts would change the format.

**Cost.** An append to such a row writes up to 1 MiB of each list again. Other rows pay one more pass over their parts, which was not timed.

**Test.** `GrownRowsTest.norDoThousandsOfListsWithTheLongestNames`, which failed before.
