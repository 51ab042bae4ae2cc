# W21: after the upgrade from 0.1.0, additions build on an old value or count twice (partly open)

**Found by** a tester, a model: reports operator.md and more.md.

**How it showed.** A field was set to 1, renamed and set to 100. After the upgrade, adding 1 gave 2, and 101 on a rebuilt replica.
And a version that 0.1.0 had pushed as of a time counted a late addition of an earlier event on top.

**Cause.** `Format1Upgrade` has no schemas, and files each set under the name that it was written with. `PushRules.begin` records
no `events_from_ms` in format 1.

**Fix.** For the first, the fold gives each set its column's lasting name, in a checkpoint too. That also mends stores that 0.2.0
has upgraded, but not a wrong sum that its checkpoint holds. **The late addition is open**, and no fix has been tried.

**Options.** Giving the upgrade the schemas would not mend a store that is upgraded already.

**Cost.** A look-up of the name for each set under a later schema.

**Test.** A case in `UpgradedRowsTest`, which was expected to fail before the fix. For the late addition, a case in
`ControlFoldTest` is expected to fail.
`upgrade_misplaces_renamed_sets.py` no longer shows it.
