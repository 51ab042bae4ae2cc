# W82: a held push lost a new nested column if its record was removed and came back

**Found by** a model that read the fix of [H65](H65-held-push-and-schema-changes.md).

**How it showed.** A held push added `job.pushed`. `job` was removed, and then added again. The push was served without that column.

**Cause.** Each join started from the one before, which had left out `job` with all in it.

**Fix.** A join starts from all of the push's schemas. That costs one merge for each.

**Test.** `PushSchemasTest.aPushKeepsItsNewColumnWithinAFieldThatIsRemovedAndComesBack`, which failed before. There is no script.
