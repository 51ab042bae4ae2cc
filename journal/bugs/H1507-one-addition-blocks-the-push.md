# H1507: one addition near the as-of time blocked the night's push for good

**Found by** a tester, a model, in release 0.5.0.

**Cause.** No clock can tell whether a batch has an addition that was saved within a second of its time, so the controller refused the push. Its advice, a cut or event times, came too late once the job had run.
What did pass was a new cut, which hid every write since midnight to avoid miscounting one.

**Fix.** The controller counts those additions, and the refusal prints `--confirm=close-additions@STATE`. The state is a hash of the dataset, the time and that count, so it fits no other night, and a job can't derive it from its date.
With it, the cut lies where it would for puts. Only those additions can count twice or not at all.

Moving the time to a quiet second was not offered. A busy stream has none, and any other time hides or repeats the writes in between.

**Cost.** A refusal now reads the whole two seconds of the stream, as a push that passes always did.

**Test.** `DoubtfulCutsTest.aConfirmationCoversOnlyTheAdditionsThatItsRefusalCounted`, `AsOfIT.anAdditionCloseToTheTimeIsConfirmedForThatNightAlone`, and `SparkWriteIT.aJobHidesAWriteOnlyAsOfALaterTimeOrCut`.
