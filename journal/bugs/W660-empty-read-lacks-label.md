# W660: a batch-get of no keys gave a labelled version without its label

**Found by** a tester, a model.

**How it showed.** One call on a group gave version 2 with a label for one member, and without for the other.

**Cause.** Labels came only from servers' replies, and such a read asks none.

**Fix.** It takes the label from the control state.

**Cost.** None.

**Test.** `RightAnswersTest.everyKindOfAnswerHasItsVersionsLabel`.
