# S1980: a late request added a copy that its restarting node had just dropped

**Found by** the fixer of S1890, while listing what else trusts that a copy which is out of sync stays so.

**How it showed.** A node restarts with one copy's files gone. It sees that the log doesn't count on that copy, so it forgets the copy and vouches for the rest of its disk.
Its last process is still registered, and a late request adds the copy, for what that process had fetched. The copy is left as the last to have been in sync, and is elected empty once its leader is lost.
`LateRequestsIT` shows that on real log nodes of 0.6.0. The test sends the late request and late heartbeats itself, and stalls the node's syncs so that it can't fetch the records again.

**Cause.** `Repairs` and `Tails` judged by metadata from before the node's registration. Only the registration voids requests that name the last process.

**Fix.** A node that vouches for its disk drops no copy until it has registered. It then looks again, before it opens its logs. If the log now counts on a copy that it has neither repaired nor proven, it starts again, and so repairs that copy first.

**Tests.** `LateRequestsIT.aCopyThatIsAddedWhileItsNodeStartsIsRepairedBeforeItIsElected` fails on 0.6.0. `GuardModelIT` finds the bug in `requests.pml` with `NO_SECOND_LOOK`.

**Cost.** A node with a copy that is out of sync opens its logs only after it has registered. Its last session has then usually ended, so that takes one round trip. It was not measured.
