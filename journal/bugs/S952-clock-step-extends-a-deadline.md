# S952: a Python write that had timed out landed after the gateway's clock was stepped back

**Found by** a tester, a model.

**How it showed.** A gateway's clock was stepped back by 10 s. A write that a proxy held past its timeout then undid a newer one. A client's first write did the same at a gateway whose clock was slow.

**Cause.** The deadline was counted from a wall time that no longer held, or from the client's own clock.

**Fix.** Each answer names the clock's setting in `Tarn-Clock`. Python sends it back, and the gateway moves the deadline by any step since. Without a recent answer, Python sends a deadline that has passed, and learns the time from the refusal. It allows for slewed clocks by counting four fifths of the time.
A gateway that has restarted since the answer can't correct the deadline.

**Cost.** One more round trip, and a 408, for a change at a gateway that hasn't answered within the timeout. A write is given up after 60 to 80% of its timeout.

**Test.** `LateChangesTest.aDeadlineFollowsAStepOfTheClockByWhichItWasCounted` and `test_a_write_has_a_deadline_by_the_gateways_clock`.
