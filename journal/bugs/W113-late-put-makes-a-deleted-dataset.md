# W113: a late PUT makes a deleted dataset again

**Found by** a tester, a model, who tried to break the fix of [S58](S58-late-delete-hits-successor.md).

**How it showed.** A `PUT` of a new dataset waited at a frozen gateway, on a connection that stayed open. The dataset was created and deleted through another. The `PUT` then got 200,
and the dataset was there again, empty. That was so in 3 runs of 3.

**Cause.** The gateway compares what the name stood for when the request came with what it stands for now. Both are nothing.

**Fix.** From format 4 the control state keeps its last 256 deletions, and a name without a dataset has a [revision](S58-late-delete-hits-successor.md#revisions-replace-both-checks-release-040)
too: "not deleted from this control offset on". The fold refuses a creation whose revision no longer holds, or is older than the deletions that it remembers. Python and Java always send one.

A `PUT` may create without `If-Match`, and a held one has the very bytes of a new one. Only its arrival tells it apart, and the kernel knows that even while the gateway is frozen: `TCP_INFO`
says when the connection last received data. The gateway notes when it hears of each deletion, and gives such a `PUT` the revision of that moment. There is no threshold, apart
from the 10 ms of the kernel's tick.

**Options.**

- Asking for `If-Match` whenever the name has ever been deleted is exact, and needs no kernel. But deleting and creating again is what scripts and tests do all day, and it would break them.
- A 307 to a URL with the revision would prove that the caller is alive, but `curl` and Java's client don't follow it by default.
- Refusing every creation that has waited 3 s would fail sound ones whenever the controllers are slow.
- Ticks that date a request before a freeze, as `Arrivals` did, need a guess of how long the backlog takes to read.

**Cost.** A gateway that hears of a deletion only after a new `PUT` of that name has reached it answers 409, and the caller must send it again. On a local cluster of three regions that
happened in none of 12 tries of a deletion and an immediate creation, eight of them through different regions.

**Limit.** A proxy that holds such a `PUT` back, and passes no closing on, sends what no gateway can tell from a new request. So does any other system than Linux, where the arrival is not known.

**Test.** `LateChangesTest.aLateDefinitionBringsNoDeletedDatasetBack` was expected to fail, and now stops the gateway's threads while the request waits in the kernel. `RevisionsTest` has the fold's rule.
