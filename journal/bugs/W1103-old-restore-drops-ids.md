# W1103: `tarn restore` of 0.4.0 left out a new backup's write ids

**Found by** a tester, a model. A retry took a sum of 10 to 20.

**Cause.** The old command passes over items that it does not know.

**Fix.** The backup says that it may have ids. The old command hands that on unread, and the controllers refuse it by name.

**Test.** `OldProgramsTest.theLastReleaseLoadsNoBackupWhoseIdsItWouldDrop`.

**Cost.** Such a backup needs the new command.
