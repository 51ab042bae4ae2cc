# S617: a request that a proxy delivered late undid a newer one

**Found by** a tester, a model.

**How it showed.** A proxy held a write and a `PUT` until their caller had given up. The write replaced a newer one, and the `PUT` made a deleted dataset again.

**Cause.** Nothing in a request said when it was sent.

**Fix.** Every HTTP call that changes something takes `Tarn-Deadline`, and is refused with 408 after it. A write that is under way is given up then, as in [S615](S615-abandoned-write-lands-late.md). The Python client always sends one, by the gateway's clock.
The router now makes that check, and the one for a closed connection, for all changes. Erasures and a group's changes had none.
For 10 minutes after a deletion, a `PUT` of that name needs a revision or a deadline. The script's write must now send a deadline, so `trials/late_request_with_a_deadline.py` stands in for it.

**Cost.** A program that deletes a dataset and at once creates it again over plain HTTP must send `If-Match` or a deadline.

**Python's unanswered changes.** A cancelled call returned at once, and so did one whose connection broke or whose proxy answered with a 5xx. The write could then land until its deadline, on top of the caller's next one.
Now each attempt is a `Flight`, which ends only with a gateway's own answer or at its deadline, and the call doesn't end before it. A cancelled call keeps its connection and waits for the answer, which usually takes one save.
Making only the client's later writes wait would have been cheaper, but would not cover a write that the caller then has another process make.

That costs time. `asyncio.wait_for` around a write returns late if the gateway is frozen, and a write whose gateway is killed raises only at its timeout, which is 40 s by default. A deadline is now at most 40 s away, plus time for a large request, so that a long timeout doesn't prolong that wait.
`test_unanswered_changes.py` shows it. Thirteen of its cases failed before, and so did the former expected failure `test_a_cancelled_write_that_a_proxy_holds_can_no_longer_land`.
On real processes, behind a proxy that held the write for 2 s, the cancelled write undid the newer one before the fix. After it the cancellation took 2.1 s, and the newer value stayed.

**What remains.** A write without a deadline, which includes every Redis write, can still be delivered late. That is a stated limit, which `LateChangesTest.aWriteThatAProxyHeldLandsOnANewerOneUnlessItHasADeadline` tests.

**Why no gateway that takes such writes can close that.** Compare two runs. In one, caller B saves a key, and then caller A sends a write of it and waits. In the other, A sends first and gives up, a proxy holds A's bytes and its close, B saves the key, and the proxy then delivers the bytes.
The gateway receives the same bytes at the same times in both. It must save A's write in the first run, and so it does in the second.

Asking the caller something first doesn't help. A redirect or a `100 Continue` proves only that the caller waited when it answered. It may give up just after that, and the proxy may hold the answer, which gives the same two runs.
A deadline that the gateway chose is no better, since the caller never agreed to wait for it. So only a caller's own promise to wait can tell the runs apart, and the only exact rule is to refuse every write that lacks one.

**The attempt.** `trials/S617-writes-need-a-deadline.patch` is that rule for HTTP. It is exact, so for HTTP a fix exists, at the price of the plain interface: 25 cases of `HttpTest` failed, as would every `curl` command and every program of 0.4.0 that writes over HTTP, including its Python client during a rolling upgrade.
For Redis the same rule would refuse all writes. It was undone, since it breaks every correct caller that has no proxy. A setting for it was not built: it would leave the default as it is, and a caller gets the same guarantee by sending the header.

**Test.** `LateChangesTest`, and `test_a_write_has_a_deadline_by_the_gateways_clock`.
