# W117 and H106: a Python client's state outlived its process or event loop

**Found by** a tester, a model, who tried the triggers of other systems' bug reports.

**How it showed.** A client with `http=httpx.Client(...)` read once and then forked. The workers shared one socket, and 24 reads in 30 starts of four
workers returned another key's row (W117). An `AsyncClient` in a second `asyncio.run` took a connection of the closed loop, and waited out its timeout (H106).

**Cause.** Two places compared process ids, the built-in pool and Feast's store, and the rest did not. Reading the code showed more of the kind. A session's
lock that a thread held at the fork stayed held in the child. A child's `close()` took the parent's connections off their shared event loop. A parent's close
never reached the gateway while a child had a copy of the socket.

**Fix.** `_owners.py` says who the current owner is: a process, and for async state an event loop too. Every connection pool and lock lives in an `Owned`,
which makes one for each owner. `http=` now also takes a function, which is called for each owner. A ready-made httpx client can't be renewed, so a second owner
gets a `RuntimeError` that names the function. A connection is shut down before it is closed.

**Options.**

- Refusing every second owner is simpler, but a warm-up read under `gunicorn --preload` is ordinary, and worked with the built-in pool.
- Emptying the caller's httpx pool in the child needs its private transports, and for an async client would disturb the parent's loop.
- `os.register_at_fork` alone misses servers that fork in C, and the process id alone can repeat. An owner has both.
- Handing a client from loop to loop fails where two loops run at once, as with Flask's async views. So each loop has its own connections, and a session's calls
  take turns across loops.

**Limit.** An httpx client that only the caller's own code used before a fork, and that is first given to Tarn after it, looks like the child's own.

**Test.** `test_owners.py`. Ten of its twelve cases failed on release 0.3.0, two of them only because `http=` took no function.
