# W21: after the upgrade from 0.1.0, additions build on an old value or count twice

**Found by** a tester, a model: report operator.md, and report more.md.

**How it showed.** A field was set to 1, renamed and set to 100. After the upgrade, adding 1 gave 2, and 101 on a rebuilt
replica. And a version that 0.1.0 had pushed as of a time counted a late addition of an earlier event on top.

**Cause, as reported.** `Format1Upgrade.add` files each set under the name that it was written with, not the column's lasting
name. `PushRules.begin` records no `events_from_ms` in format 1.

**Open.** No fix has been tried.

**Test.** `UpgradedRowsTest.anAdditionToARenamedFieldBuildsOnItsLastValue` is expected to fail. The late addition has no
test: it takes a running cluster through the upgrade.
