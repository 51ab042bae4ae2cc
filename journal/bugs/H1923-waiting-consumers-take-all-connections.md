# H1923: waiting consumers took all of an `AsyncClient`'s connections

**Found by** a tester, a model, on release 0.6.0, with `applications/waiting_consumers_block_an_async_client.py`.

**How it showed.** Beside 128 calls that waited for changes, every get timed out.

**Cause.** A waiting call kept one of a gateway's 100 places for its whole wait.

**Fix.** A call that waits needs no place. A second pool of places would only have made the 101st consumer wait for the first.

**Test.** `test_waiting_consumers_leave_connections_for_reads` failed before the fix.

**Cost.** Only the gateway's limit bounds those connections. A client with `http=` has the pool that its caller gave it.

**On real processes** the script showed the bug before the fix. After it, the script and its control passed.
