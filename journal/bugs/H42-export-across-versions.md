# H42: an export failed if its version was retired

**Found by** a tester, a model.

**How it showed.** After two pushes it ended with "doesn't hold version 1 whole". A first fix started over twice, so an export that took longer than a version is kept still failed.

**Cause.** Nothing kept a version for an export.

**Fix.** The export holds its version in the control state (`VersionHolds`), and renews that every 10 s. Neither newer versions nor age retire a held version. The controllers end a hold after two silent minutes.
A first try asks only after 10 s, so a short export writes nothing. Without controllers the export goes on, and nothing retires a version then either.

**Cost.** Servers and the log keep up to two more versions, which any reader can ask for. Format 5 has a new command. A restore, a rollback to that version or a growth still makes the export start over.

**Test.** `BackupIT.itsLastTryOutlastsTwoPushes`, which was an expected failure, three cases of `KeptVersionsTest`, and `VersionHoldsTest`.
