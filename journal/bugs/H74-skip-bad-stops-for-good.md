# H74: a bad message stopped ingest --skip-bad for good

**Found by** a model that read the fix of [S41](S41-removed-field-in-a-union.md).

**How it showed.** A message had a newer column, and a stray nested name that a field had elsewhere. The feed stopped at it each time, and
said that the field had been removed.

**Cause.** Unknown names were compared with all names at any depth.

**Fix.** [S45](S45-skip-bad-drops-removed-and-later.md)'s `Lineage` compares them within their own record.

**Cost.** None.

**Test.** `ScreenTest.keepsARemovedNestedFieldAndSkipsNoneThatASchemaHad`. There is no script.
