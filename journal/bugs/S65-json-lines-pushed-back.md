# S65: a JSON Lines export that was pushed back lost or repeated additions

**Found by** a tester, a model.

**How it showed.** As of the time when the export began, a later addition of an event from a minute before was never read: 5 for 6. As of a cut, a late event
that the original push had held counted again: 10 for 5.

**Cause.** [W102](W102-restore-as-of-drops-event-times.md) left JSON Lines out, as they can't say which events they have. So `--as-of` gave the rule, though an export has what was saved, whatever its event time.

**Fix.** The push of a version's JSON Lines keeps the rule of the version that it replaces, and is refused as of a time near any addition, like one of Avro. A batch's lines have a second
tab in their mark, and go by `--as-of` as before, which is right for a job's rows.

**A regression.** The first fix also took the rule of a new dataset, which has none. A tester, a model, showed that a copy then counted a late event twice. A dataset without rows
goes by `--as-of` again.

**The rest.** That rule is the exported version's only if that is still served. In another dataset, or over a later push, a late event was still dropped. This entry said that no
fix was possible, but a refusal is. A writer now records in the control state that a dataset takes event times, before its first such write, as it does for ids. The export's mark repeats
that. JSON Lines of a version are refused if their source or their target has it. The upgrade to format 4 sets it on every streamed dataset, since nothing tells which had them.

The flag alone can't help in the old expected failure, whose first event time comes after the push. So the push no longer borrows a rule from the version that it replaces, or from `--as-of`.
It marks events before its own time as unknown, as a push of the first format does, and a write of one is refused. That also covers writers of 0.3.0, which don't set the flag.

**Options.** Refusing JSON Lines wherever a dataset streams would stop the many that have no event times. A field in each line could carry the rule, and would outlast tools that
rewrite the lines. But every program that reads an export would get a column that the dataset lacks, so the mark stays in white space.

**Limits.** Lines that a tool has rewritten are byte for byte a job's rows.

**Cost.** From a pipe or a folder such a push begins twice.

**Test.** `ExportedEventsTest` has the refused push, and the refused event in the old expected failure's steps. `BackupIT.jsonLinesThatArePushedBackRefuseAnEventThatTheyMayHave` and `ExportFileTest`.
