# S617: a request that a proxy delivered late undid a newer one

**Found by** a tester, a model.

**How it showed.** A proxy held a write and a `PUT` until their caller had given up. The write replaced a newer one, and the `PUT` made a deleted dataset again.

**Cause.** Nothing in a request said when it was sent.

**Fix.** Every HTTP call that changes something takes `Tarn-Deadline`, and is refused with 408 after it. A write that is under way is given up then, as in [S615](S615-abandoned-write-lands-late.md). The Python client always sends one, by the gateway's clock.
The router now makes that check, and the one for a closed connection, for all changes. Erasures and a group's changes had none.
For 10 minutes after a deletion, a `PUT` of that name needs a revision or a deadline. The script's write must now send a deadline, so `trials/late_request_with_a_deadline.py` stands in for it.

**Cost.** A program that deletes a dataset and at once creates it again over plain HTTP must send `If-Match` or a deadline.

**What remains.** A late write without a deadline, which includes every Redis write, is byte for byte a new request on an open connection. No gateway can refuse the one and take the other. HTTP could demand a deadline for every change, which would break every plain caller of 0.4.0. Tarn's own callers all send one: both of Python's transports, and the shell example. The status page changes nothing. Python's first change at a gateway goes by its own clock.

**The attempt.** `trials/S617-writes-need-a-deadline.patch` refuses an HTTP write without a deadline. 25 cases of `HttpTest` then failed, as would every program of 0.4.0 that writes over HTTP, including its Python client during a rolling upgrade. So it was undone.
A redirect to an address with a deadline would prove that the caller still waits. It was not tried, since `curl` follows none by default and still exits with 0, which would lose writes silently.

After a cancelled Python call, a write that a proxy holds can land until its deadline. Only a cancellation that waited for that could prevent it. `test_a_cancelled_write_that_a_proxy_holds_can_no_longer_land` is expected to fail.

**Test.** `LateChangesTest`, and `test_a_write_has_a_deadline_by_the_gateways_clock`.
