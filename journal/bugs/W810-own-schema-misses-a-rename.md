# W810: `as(schema)` read defaults for rows from before a rename

**Found by** a tester, a model. An application's schema had a field's present name and no alias, and a row with 500 read as 0.

**Cause.** A stored row's schema was resolved straight to the caller's, and only the dataset's later schemas had the alias.

**Fix.** `FormerNames` gives a copy of the caller's schema the names that its fields have had in the dataset, at any depth. A record that was renamed within a union is refused, as before.

**Cost.** Two parses for each schema that a caller brings, and only in a dataset with aliases. Its records then have that copy as their schema.

**Test.** `SchemaHistoryTest.aCallersSchemaNeedsNoAliasForARename`, which failed before the fix.
