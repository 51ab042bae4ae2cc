# H700: cancelled reads used up an httpx client's pool

**Found by** a tester, a model.

**How it showed.** After about 9,000 cancelled reads, the async client got only `PoolTimeout`.

**Cause.** httpcore loses a connection for good if it is cancelled while it connects or tidies up.

**Fix.** The request runs in a task of its own. That is cancelled only while it sends or awaits the answer, and otherwise stops before it sends. Shielding the whole request would have let a cancelled write go on.

**Cost.** A task for each request through httpx.

**Test.** `test_a_read_that_is_cancelled_at_any_step_leaves_httpx_its_connection` and `test_a_cancelled_write_closes_its_httpx_connection`.
