# H67: a night of empty lists made a lacked field count as served

**Found by** a tester, a model, that tried to break the fix of O7, which had caused it.

**How it showed.** A nested field's lack was confirmed. After a push whose list was empty in every row, the first file was refused.

**Cause.** Rows without the record show nothing of its fields, so that push listed none as lacked.

**Fix.** Such fields stay served, or not, as they were before.

**Cost.** None.

**Test.** `PushColumnsTest.aNightWithOnlyEmptyListsChangesNothingOfWhatIsServed`, which failed before.

**Rerun.** Its script no longer shows it.
