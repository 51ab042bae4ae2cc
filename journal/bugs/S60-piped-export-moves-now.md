# S60: an export that was piped in as of `now` hid the writes that were saved meanwhile

**Found by** a tester, a model, who attacked the fix of [W102](W102-restore-as-of-drops-event-times.md).

**How it showed.** Puts and deletes that were saved while the pipe was being read were gone once the push was served.

**Cause.** Only the whole input shows that it is an export, so that fix began the push a second time. `now` or an age was then resolved anew. It was known, and wrongly counted as a cost.

**Fix.** The second push takes the first one's moment: its cut for `now`, and its time for an age.

**Cost.** Nothing.

**Test.** `AsOfTest.aPushThatBeginsAgainKeepsItsMoment`, which fails if the moment isn't kept.

**Rerun.** Its script showed it before the fix, and not after, in one run of each.

## A lone file

**How it showed.** The tester's script: writes that were saved while one `.avro.bz2` file was being unpacked were undone.

**Cause.** A lone file was opened before the push began, to see whether it is an export. That reads all of one that is compressed Parquet or Avro, or has a `.crc` file.

**Fix.** Such a file takes the way of a pipe or a folder, where the cut comes first.

**Cost.** If it is an export, its push begins twice.

**Test.** `UnfinishedFolderTest.aLoneFileOpensAtOnceUnlessItMustBeCheckedOrUnpackedWhole`, which failed before.

**Rerun.** Its script no longer shows it, in two trials.
