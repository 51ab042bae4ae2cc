# W821: `export --batch` took the notes of merged patches for rows

A tester (a model) found it, with a script on real processes. It saved a row that was never written, or failed.

**Cause.** `BatchScan` didn't know of the notes in which a merge keeps each row's event time.

**Fix.** It skips them, and the file says that events before the merge's latest time are unknown.

**Test.** `ExportsIT.aMergedPatchExportsOnlyItsRows`.

**Cost.** None.
