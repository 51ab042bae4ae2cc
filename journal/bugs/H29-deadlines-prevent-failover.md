# H29: AsyncClient never leaves a frozen gateway if its callers have deadlines

**Found by** a tester, a model: report clients.md.

**How it showed.** Under `asyncio.wait_for`, none of 976 reads was served in 50 s, with two healthy gateways in the list.

**Cause, as reported.** `Attempt.__exit__` ignores a cancellation, so the gateway never rests.

**Open.** No fix has been tried.

**Test.** `test_callers_with_deadlines_leave_a_frozen_gateway` in the Python client's `test_failover.py` is expected to fail.
