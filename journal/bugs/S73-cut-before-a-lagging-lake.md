# S73: the manual's recipe hid saved writes

**Found by** a tester, a model. The recipe took `tarn cut` just before the job. With a lake that had the data up to midnight, an update reverted and a deleted member returned.

**Cause.** A cut is exact about the stream, and says nothing of the job's input. The error for a missing `--as-of` also offered `now` without saying what it hides.

**Options.** Tarn can't see how far a lake lags, so it can't refuse such a push.

**Fix.** The error, the help, the output of `tarn cut`, the clients' comments, the examples and the manual name the data's own time first, say when a cut is right, and say what `now` hides.

**Test.** `PushAndWriteIT.aPushThatWouldEraseAStreamedColumnNeedsConfirming` checks the error's words.
