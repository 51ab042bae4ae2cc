# H110: Feast's blocking calls started thousands of greenlets under gevent

**Found by** a tester, a model.

**How it showed.** Twenty callers made 200 requests for two views, with 6,488 threads (greenlets) alive at once.

**Cause.** Only Feast's async path asks for all views before it needs the first answer, so the blocking call ran it in a hidden event loop. If a loop was
running already, it tried again on a new thread. Under gevent that is a greenlet of the same thread, which sees the same loop.

**Fix.** The blocking call runs a copy of Feast's async function in which `asyncio.gather` steps through the coroutines in turns. It needs no loop and no thread.
The shortcut for a single view, which only saved the loop, is gone.

**Options.** Writing Feast's function again would tie the store to seven of its private helpers. Falling back to one request for each view when a loop is running
would leave the first caller's loop visible to all other greenlets. A real thread can't use gevent's sockets.

**Test.** `test_a_blocking_request_starts_no_loop_and_no_thread`, which failed on release 0.3.0. The tester's script now has 21 threads, and takes 0.8 s.
