# S1606: after an accepted loss, resent messages landed on top of later writes

**Found by** the model that fixed [S1605](S1605-resent-messages-land-on-later-writes.md), by asking what else takes a feed back. It was not shown on real processes.

**Cause.** A dataset took writes, patches and pushes as soon as its loss was accepted. Feeds then sent the lost messages again, so an old put could undo a newer write.

**Fix.** The acceptance closes the dataset until its feeds have caught up, by the rule of [resends](../resends.md).

**Test.** `ResendRulesTest.anAcceptedLossTakesTheFeedsBackToo`, which failed before.
