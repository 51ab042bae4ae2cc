# W1899: one old file, or a restore, turned the checks of columns off

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** A column that 99% of the rows had filled turned null, or vanished, and the push was served.

**Cause.** A manifest listed a column as lacked if any one file lacked it. A restore's manifest had no shares of nulls, and neither had one from Java.

**Fix.** A column is lacked only if every input lacks it. A second list has those that some lacked, which some files of the next full push may lack too. In a manifest of 0.6.0 a share between 1% and 99% tells the two apart. Every `PushJob` counts its cells, and the seal checks them.

**Cost.** Restores and pushes from Java count cells, which wasn't timed again.

**Test.** `AsOfIT.aColumnThatOneOldFileLacksIsStillChecked`, `nullsAreCheckedAfterARestoreAndAfterAProgramsPush`, and `PushColumnsTest.aColumnThatSomeRowsOfAnEarlierReleasesPushFilledIsServed`.

**On real processes.** It showed on release 0.6.0. After the fix neither script showed it, and both controls passed.
