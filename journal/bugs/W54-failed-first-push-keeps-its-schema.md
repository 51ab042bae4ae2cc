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
A canary must still show a first schema, since that decides how keys are spelled. Its abort now hides the schema again.
The log refuses a write under a hidden schema, and no longer excepts the restores of 0.3.0.

**Tests.** `PushSchemasTest.aFirstPushThatFailsLeavesNoColumnInAStreamedDatasetEither` and `openingTheStreamShowsNoFailedPushsSchema`, which both failed before.

**Cost.** None.

## A first canary beside other users

The columns still stayed if a write, an erasure or another push had come during the trial. A put stores every column of its schema, so nothing can tell afterwards which ones the writer meant, and hiding any could hide saved values.

**Fix.** `FirstCanary` prevents that state. While a canary shows a dataset's first schema, the dataset refuses to open its stream, to erase, to begin another push and to take another schema.
It still takes over other ledgers, whose keys are spelled already. The trial is refused if the stream is open already, or another push runs. The ways on are to end the trial, or to register a schema first. A schema that a user had registered before the trial now stays, even if the push brought the same text.

**Tests.** `CanaryColumnsTest` has each user before the trial, during it and after both ends. `ReleasesIT.aFirstCanaryHasTheDatasetToItselfAndLeavesNoColumn` uses the real commands. They replace two cases that contradicted each other.

**Cost.** Those refusals, in a dataset that has never had a schema, and a field in the push's state. A trial that began before the upgrade keeps its columns, as it did in 0.4.0. An erasure in a dataset without data asks the control log once more.
