# H30: AsyncClient hangs when a new connection is turned away

**Found by** a tester, a model: report clients.md.

**How it showed.** On a busy event loop, calls to a full gateway waited out their whole timeout, and writes ended as unknown
though nothing was sent.

**Cause, as reported.** `_Stream.connection_lost` runs before `exchange` listens for it, and `exchange` then writes to a
closed transport.

**Open.** No fix has been tried.

**Test.** `test_a_write_moves_on_from_a_connection_that_ends_before_it_is_used` in the Python client's `test_failover.py` is
expected to fail. It forces that order.
