# S1271: `--ignore-unknown --replace` emptied a column that its producer had renamed

**Found by** a tester, a model, who listed it as a lead.

**Cause.** Only the dataset's aliases were looked at, so the field counted as unknown.

**Fix.** A field goes to the column that one of its own aliases names.

**Cost.** None.

**Test.** `MisreadMessagesTest.aFieldThatItsProducerHasRenamedIsNotUnknown`.

The tests of the latest fix fail at `890358b6`, which lacks it.
