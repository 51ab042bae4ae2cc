# H1683: a cut that was passed at the last moment got the advice for a time

**Found by** `ErasureIT`, whose dataset has a checkpoint every few seconds.

**How it showed.** A push as of a new cut was refused with "Run the job again on newer data, since a later --as-of would hide the writes". The refusal was right, but the way on is to take a new cut.

**Cause.** A controller checks a cut, and says so if a version has passed it. If a checkpoint is activated just after that check, the rules refuse the push by its time. That order is inferred from the message and the code.

**Fix.** For a cut the rules give the controller's advice.

**Test.** `ControlFoldTest.numbersAreGivenAtActivationAndAnOvertakenPushIsAborted`, which failed before.
