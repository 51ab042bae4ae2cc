# H815: under gevent's timeouts, Python never left a frozen gateway

**Found by** a tester, a model.

**How it showed.** 25 of 25 reads failed while the second gateway was well.

**Cause.** Only asyncio's cancellation counted as silence.

**Fix.** Any exception that ends the wait for an answer counts.

**Cost.** None.

**Test.** `test_a_silent_gateway_is_left_whatever_interrupts_the_wait`.
