# H65: a removal aborts a held push needlessly, and an aborted push forbids a rename

**Found by** a tester, a model. Nothing is lost.

**How it showed.** A held push with a new column was aborted by the removal of a column that its rows lack. After an aborted push
had brought a column `b`, the field `a` could never be renamed to `b`.

**Cause.** The join checked the push's whole schema for removed columns, and that had all of the dataset's. The rules for
renames also cover unshown schemas, since a writer of an earlier release may have stored values under them.

**Fix.** `SchemaJoin` leaves out what has been removed, at any depth. A push that brings no schema was always served after a
removal, so the two now agree.

**Options.** Leaving out only the manifest's lacked columns: that lists what any one file lacks, and would still abort the others.

**The rename has no safe fix** while clients of 0.2.0 may write. They take every schema for shown, and fall back to an older one
for a row with both `a` and `b`. Skipping those records would lose saved writes, and reading them would give two values for one
field. So the rename is refused, and nothing hangs or is lost.

**Test.** `PushSchemasTest.aPushKeepsItsNewColumnsAndBringsBackNoneThatWasRemovedMeanwhile`, which failed before. It replaces a
test that expected the abort.

**Since 0.4.0.** Writers of 0.2.0 are [refused](../old-programs.md), but the rename still is too. Values that they saved earlier may have both fields.
And embedded readers of 0.3.0 trace a field's first name through unshown schemas, so they would lose the renamed field's updates.

## The fix

A schema that a push brings in format 5 can have no values, since old writers are refused and the log refuses such writes. If the push has failed, and a new schema fits only without it,
the controller **drops** it: it keeps its id, but its text becomes one that doesn't parse. Every release passes over such a schema, so embedded readers of 0.4.0 trace the renamed field rightly too.
A backup from before the drop still fits. This also lets a failed push's column come back with another type.

Dropping it at the abort lost, since reads of an aborted canary are still under way then, and a retry could no longer take the same id.

**Tests.** `PushSchemasTest.aFieldCanTakeTheNameOfAFailedPushsColumn` and `aFailedPushsColumnCanComeBackWithAnotherType`, which both failed before.

**Cost.** Two fields. A pusher learns only after reading its rows that a running push has the same column with another type. The columns of pushes that failed before format 5 stay reserved.
