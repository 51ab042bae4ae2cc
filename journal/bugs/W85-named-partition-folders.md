# W85: half an input went live if its folders were named name=value

**Found by** two testers, models.

**How it showed.** `tarn push d night/day=*` of a running job served 200 of 300 keys. So did a job's own output folder `ds=2027-01-06`
that lacked two of its five parts.

**Cause.** The fix of [W73](W73-named-parts-of-partitions.md) climbed to a job's markers only from named files. And holes were allowed in any
folder with `=` in its name, since a partitioned job leaves them there.

**Fix.** The checks climb from named partition folders too. A folder with a `_SUCCESS` of its own is a job's whole output, whatever its name.

**Options.** Holding a single partition against the table's summary would refuse the usual push of one day, so that takes two named folders.

**Cost.** One day of a table needs `--confirm` while a job writes to that table and it has no `_SUCCESS`. Nothing says which days the job writes.

**Test.** `UnfinishedFolderTest.namedPartitionsAreCheckedAsTheirJobsFolderIs` and `aPartitionsFolderMayHaveHolesUnlessItIsAJobsWholeOutput`, which failed before.

**Rerun.** Neither script shows it any more, in one run each.
