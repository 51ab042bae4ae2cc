# H94: identical definitions of a new dataset refused each other

**Found by** a tester, a model.

**How it showed.** Of eight identical HTTP `PUT`s that were sent at once, 2 to 5 got 409, "already exists", in each of four trials.

**Cause.** `Admin.findOrCreate` didn't look again after another caller had created the dataset. Release 0.2.0 has the same code.

**Fix.** After that refusal it reads a current state, and goes on as if it had found the dataset at first. So another key or order is still refused. `dataset restore` takes the same path.

**Cost.** One more look at the control state for a caller that loses the race.

**Test.** `AdminAnswersTest.aDefinitionTakesTheDatasetThatAnotherCreatedMeanwhile` and `unlessItsKeyDiffers`, which failed before.

**Rerun.** All eight got 200 in each of four trials.
