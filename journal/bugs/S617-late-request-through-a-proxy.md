# S617: a request that a proxy delivered late undid a newer one

**Found by** a tester, a model.

**How it showed.** A proxy held a write and a `PUT` until their caller had given up. The write replaced a newer one, and the `PUT` made a deleted dataset again.

**Cause.** Nothing in a request said when it was sent.

**Fix.** Every HTTP call that changes something takes `Tarn-Deadline`, and is refused with 408 after it. A write that is under way is given up then, as in [S615](S615-abandoned-write-lands-late.md). The Python client always sends one, by the gateway's clock.
The router now makes that check, and the one for a closed connection, for all changes. Erasures and a group's changes had none.
For 10 minutes after a deletion, a `PUT` of that name needs a revision or a deadline. The script's write must now send a deadline, so `trials/late_request_with_a_deadline.py` stands in for it.

**Cost.** A program that deletes a dataset and at once creates it again over plain HTTP must send `If-Match` or a deadline.

**What remains.** A late write without a deadline, which includes every Redis write, is byte for byte a new request on an open connection. No gateway can refuse the one and take the other. HTTP could demand a deadline for every change, which would break every plain caller of 0.4.0. Tarn's own callers all send one: both of Python's transports, and the shell example. The status page changes nothing. Python's first change at a gateway goes by its own clock.

**Test.** `LateChangesTest`, and `test_a_write_has_a_deadline_by_the_gateways_clock`.
