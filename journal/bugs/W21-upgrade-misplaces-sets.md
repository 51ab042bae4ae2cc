# W21: after the upgrade from 0.1.0, additions build on an old value or count twice

**Found by** a tester, a model.

**How it showed.** A field was set to 1, renamed and set to 100. After the upgrade, adding 1 gave 2, and 101 on a rebuilt replica.
And a version that 0.1.0 had pushed as of a time counted a late addition of an earlier event on top.

**Cause.** `Format1Upgrade` has no schemas, and files each set under the name that it was written with. `PushRules.begin` records
no `events_from_ms` in format 1.

**Fix.** For the first, the fold gives each set its column's lasting name, in a checkpoint too. That also mends stores that 0.2.0
has upgraded, but not a wrong sum that its checkpoint holds.

For the second no answer can be right. The state of 0.1.0 has a push's time, but not whether it was given or was `now`, and the
record that said so is soon trimmed. An earlier event counts in the one case and not in the other. So while such a push is
current, a writer refuses an add or an append of an event before its time, and names the cures.

**Options.** Giving the upgrade the schemas would not mend a store that is upgraded already. Taking every such push for one as of
a time would drop saved additions after a push as of `now`. Guessing from a round time would do so now and then.

**Cost.** A look-up of the name for each set under a later schema. Late events wait for the first push after the upgrade.

**Test.** A case in `UpgradedRowsTest`, which was expected to fail before the fix. For the late addition, 
`ControlFoldTest.eventsThatAPushOfTheFirstFormatMayHaveAreRefusedUntilTheNext`.
The tester's script no longer shows it. A copy of another that accepts the refusal passes.
