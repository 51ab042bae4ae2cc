# H51: the `cluster apply` of 0.2.0 took a region's vote away

**Found by** a tester, a model, that tried to break the fixes of H1 and H4.

**How it showed.** The old command recorded a new first log node for east. East's vote was taken and never given again, so the loss
of west stopped all writes.

**Cause.** That command records no addresses. Running nodes left out the member that they couldn't reach, and took the other two
voters for all that were wanted.

**Fix.** A controller refuses a change that adds a node without an address. A controller of 0.2.0 doesn't, so the quorum's leader also
changes no vote while it lacks a member's address.

**Cost.** Adding a log node needs this release's command.

**Test.** `LostDuringChangeIT` and `ChangingMembersTest`.

**Without the fix.** Each of the two tests failed without its half of the fix.
