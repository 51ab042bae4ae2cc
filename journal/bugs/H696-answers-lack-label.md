# H696: Java's answers for one key, scores and vectors had no label

**Found by** a tester, a model.

**How it showed.** Only a batch-get gave the version's label.

**Cause.** Those records were older than labels.

**Fix.** `ValueResult`, `Scores` and `Vectors` have `label()`, and keep their earlier constructors.

**Cost.** A record pattern on one of them needs one more component.

**Test.** `RightAnswersTest.everyKindOfAnswerHasItsVersionsLabel`.
