# S1897: a patch of old files hid a saved write by naming another patch's time

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** Two jobs gave the same hour. The second one's file was older than a streamed write, which it hid without a confirmation.

**Cause.** The check of an as-of time passed any time up to that of the served version with its patches. A patch's time covers only its own keys.

**Fix.** `HiddenWrites` checks every push that names a time. It exempts only a patch with the time that the served full push was given, and not the time of a cut, a checkpoint, a restore or an undated push. Spark gives it the times of its input files, and Java can. A copy of an export is as old as the export says. See [the decision](../one-home-for-a-pushs-checks.md).

**Cost.** A standing file of corrections needs a full push that was given a time. Over a cut it must give that cut.

**Test.** `AsOfIT.oldFilesMayNameNoOtherTimeOfAVersion`, `aFreshCopyOfAnExportIsAsOldAsTheExport`, `aProgramChecksItsFilesTimesAsTheCommandDoes`, and `SparkWriteIT.refusesATimeThatIsLaterThanAllFilesThatTheJobReads`.

**On real processes.** It showed on release 0.6.0. After the fix its script no longer showed it, and the control passed.
