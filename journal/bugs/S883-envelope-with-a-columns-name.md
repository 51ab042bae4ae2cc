# S883: an envelope emptied rows if one of its fields had a column's name

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** Maxwell's and CloudEvents' messages left nulls in a dataset with a column `type`.

**Cause.** The fix of S613 looked for a nested row only if the message had no known field.

**Fix.** An unknown field that holds a lacking column, and at least as many columns as the top level, shows an envelope too. Both formats are also known by their fields' names.

**Cost.** A partial row with a copy of the whole one in an unknown field needs `--confirm=empty-rows`.

**Test.** `MisreadMessagesTest.norIsOneWithAFieldThatHasAColumnsName`.
