# W54: the columns of a failed first push showed in reads

**Found by** a tester, a model. The fix of W30 had left it.

**How it showed.** After a first push with a stray column failed, every later row had that column, and a good file was refused
for lacking it.

**Cause.** A dataset's first schema was shown at once.

**Fix.** It waits for its push like any other. While no schema is shown, the next one needn't fit those of failed pushes, whose
columns may have no defaults. Of two first pushes that overlap, the later is aborted unless its rows can be read under the joined
schema.

**Options.** Forgetting the schema would give its id to another, and a client with an old state would misread values.

**Test.** `PushSchemasTest.aFirstPushThatFailsLeavesNoColumnAndBindsNoLaterSchema`, which failed before.

**Rerun.** Its script no longer shows it, in one run without its variants.

## Streamed datasets and canaries

Until 0.5.0, a streamed dataset showed its first schema at once, for the sake of writers of 0.2.0. Those are refused now, so only control logs from before format 4 still fold that way.
A canary must still show a first schema, since that decides how keys are spelled. Its abort now hides the schema again, unless a write, an erasure or another push may have used it.
The log refuses a write under a hidden schema, and no longer excepts the restores of 0.3.0.

**Tests.** `PushSchemasTest.aFirstPushThatFailsLeavesNoColumnInAStreamedDatasetEither`, `openingTheStreamShowsNoFailedPushsSchema` and
`CanaryColumnsTest.aFirstSchemaGoesWithItsCanaryUnlessOthersMayHaveUsedIt`, which all failed before.

**Cost.** None.

## What stays open

If the dataset took writes, the aborted first canary's columns stay. Those writes are stored under its schema, and the control state can't tell which columns they filled, so hiding any could hide saved values.
Refusing writes during the trial would be worse than a stray column, and was not built. `CanaryColumnsTest.itsColumnsGoThoughTheDatasetTookWrites` is expected to fail.
