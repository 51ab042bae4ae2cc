# H1385: queued Python writes failed long before their timeout

**Found by** a tester, a model, who tried to break the fix of [S617](S617-late-request-through-a-proxy.md).

**How it showed.** An `AsyncClient` with a timeout of 600 s was given 10,000 puts at once, 0.4 s from its gateway, and 9,900 failed with `DEADLINE_PASSED`. A write that anyio had cancelled also kept a core busy while it waited.

**Cause.** That fix limited a deadline to 40 s, and it was set before the wait for a connection. anyio cancels a task again in every turn of the loop.

**Fix.** The deadline is set once the request has its connection, also through httpx. The wait is shielded from anyio, which httpx already depends on.

The same tester then showed that the first fix had left out a blocking client that goes through httpx: over half of 200 threads' writes were refused. It now renews its deadline in the same way.

**Tests.** `test_the_wait_for_a_connection_doesnt_use_up_a_deadline`, `test_nor_does_a_threads_wait_for_httpxs_pool` and `test_anyio_doesnt_keep_cancelling_a_write_that_waits`, which failed before.

**Rerun.** In the tester's script all 10,000 puts were saved. In a run on cores that other tests shared, none got `DEADLINE_PASSED`, but 29 got `UNAVAILABLE`, whose cause wasn't looked into.
