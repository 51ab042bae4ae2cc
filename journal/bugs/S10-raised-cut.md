# S10: a cut by time was raised past later writes

**Found by** a tester, a model.

**How it showed.** After a push as of `now` that took some time to begin, a push as of a time within that span hid saved writes
that were sent after its time.

**Cause.** `now` was dated when the controller was asked, and its cut was taken later. The fold raises each cut to the current
version's, on the theory that a later time means a later cut.

**Fix.** `now` is dated once its last offset is known, by the most exact clock reading that agrees with the median; a reading
across a stall is the vaguest. Versions of earlier releases keep their early dates, and so can one from `tarn cut`. So before
a cut is raised the controller reads the records in between, and refuses the push if a write there is newer than its time.

**Options.** Dating by the latest mark's own time lets one broker's wrong clock block pushes for hours. Refusing every raise
past a write would refuse any push within a second of the one before.

**Cost.** A push as of a time reads about two seconds of its stream.

**Test.** `DoubtfulCutsTest.aCutOfNowIsDatedAfterAllThatItHides` and `aCutIsNeverRaisedPastAWriteFromAfterItsTime`. Both failed before.
The tester's script no longer shows it.
