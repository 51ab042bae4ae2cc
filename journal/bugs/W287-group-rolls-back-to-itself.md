# W287: a group's rollback reported success, and went on serving the bad push

**Found by** an independent test. No release had it.

**Cause.** A version that names no way back was taken for one of format 1, whose way back is the number before it. After one member's checkpoint, that number holds the same rows in the other members.
The next checkpoint recorded it as the way back, and all members copied that.

**Fix.** A group's version, or one with patches, always names its way back if it has one, so the guess is never made for it. Refusing a rollback to the same rows would have hidden the wrong record and left it in the state.

**Test.** `ControlFoldTest#checkpointsGiveAGroupNoWayBackToItself`.
