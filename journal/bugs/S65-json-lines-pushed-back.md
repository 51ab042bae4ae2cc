# S65: a JSON Lines export that was pushed back lost or repeated additions (partly open)

**Found by** a tester, a model.

**How it showed.** As of the time when the export began, a later addition of an event from a minute before was never read: 5 for 6. As of a cut, a late event
that the original push had held counted again: 10 for 5.

**Cause.** [W102](W102-restore-as-of-drops-event-times.md) left JSON Lines out, as they can't say which events they have. So `--as-of` gave the rule, though an export has what was saved, whatever its event time.

**Fix.** The push of a version's JSON Lines keeps the rule of the version that it replaces, and is refused as of a time near any addition, like one of Avro. A batch's lines have a second
tab in their mark, and go by `--as-of` as before, which is right for a job's rows.

**A regression.** The first fix also took the rule of a new dataset, which has none. A tester, a model, showed that a copy then counted a late event twice. A dataset without rows
goes by `--as-of` again (`AsOfTest.jsonLinesInADatasetWithoutRowsHaveTheEventsUpToTheirTime`).

**Options.** Refusing JSON Lines wherever a dataset streams would stop the many that have no event times, and the control state doesn't say which those are.

**Limits.** The rule is that of the exported version only if that is still served. JSON Lines that are pushed into another dataset, or over a later push, don't bring their own. Avro and a `.backup` do. No fix is possible in that format.

**Cost.** From a pipe or a folder such a push begins twice.

**Test.** `BackupIT.jsonLinesThatArePushedBackKeepTheEventTimesOfTheVersionThatTheyReplace`, which fails without the fix, and `ExportFileTest`.
`ExportedEventsTest.soDoJsonLines` is expected to fail: over a later push, a late event is dropped.

**Rerun.** Its script no longer shows it.
