# W102: a backup that was pushed with `--as-of` lost its event times

**Found by** a tester, a model.

**How it showed.** After the manual's restore into a dataset that streams, a late addition that the original push had held counted again: 10 for 5.

**Cause.** A push read an export's mark only without `--as-of`. As of a time it would also have ignored late events that the export lacks.

**Fix.** The mark goes with every push of a `.backup` or an Avro export. `--as-of` gives the cut and the version's time, and the file says which events it has.

**Cost.** From a pipe or a folder such a push begins twice, as it does without `--as-of`. The fix caused [S60](S60-piped-export-moves-now.md) and [W105](W105-export-as-of-a-time.md). JSON Lines don't say which events they have.

**Test.** `ControlFoldTest.anExportKeepsItsEventTimesWhateverItIsPushedAsOf`, which failed before.

**Rerun.** The events case of its script now reads 5.
