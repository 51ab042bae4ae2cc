# W77: `export --batch` of a restored version left rows out

**Found by** a tester, a model.

**How it showed.** It saved 0 of 20 rows, and exited with 0.

**Cause.** It reads the batch log. A restore sends keys that expire, or have an order and updates, through the stream.

**Fix.** It refuses such a batch, and says to export the served version.

**Options.** Reading those records too would be a second copy of the rules for them, for a file that the user has already.

**Cost.** Nothing.

**Test.** `BackupIT.aRestoredStreamStillGuardsAgainstAShortPush`, which fails at the export with the fix undone.
