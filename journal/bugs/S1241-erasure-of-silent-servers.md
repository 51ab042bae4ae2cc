# S1241: an erasure that only silent servers knew was lost at `accept-loss`

**Found by** a reviewer, a model, in the manual.

**Cause.** The command named the silent servers only after it had accepted the loss, and they delete their streams when they return.

**Fix.** The controller refuses the acceptance until they answer, or `--without` names them or their region. That applies if the control state or any replica that answers knows of an erasure in the dataset.

**Test.** `LostErasuresTest.noLossIsAcceptedUntilSilentServersAnswerOrAreNamed`.

**Cost.** One more option in that disaster, and a field in the command.
