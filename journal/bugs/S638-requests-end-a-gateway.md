# S638: one odd request ended a gateway

**Found by** a tester, a model.

**How it showed.** An `HMGET` that named a field of 1 MiB 1,000 times ran a gateway out of heap. So did a transaction of 4,500 `HSCAN`s, from a user with no right on any dataset.

**Cause.** Memory was counted after it had been taken, or not at all. `HMGET` copied the field for each name. A queued pattern took 75 times the size of its text.

**Fix.** A field is copied once, and a pattern is compiled only for its reply. The same mistake was in five more places:

- Replies and Arrow columns were built whole and then reserved. They now reserve as they grow, and begin again if they must wait.
- A call kept its parsed JSON, up to 30 times its body, outside any budget. That is now estimated and reserved before parsing.
- Encoded writes: see [H681](H681-defaults-end-a-gateway.md).
- Waiting requests counted only their bytes, and not their many small arguments or headers.
- Each event loop could parse a huge `TARN.SCORE` query at once. Large ones now take turns.

Requests, parsed JSON and replies have a pool each, and a call takes from them in that order. With a single pool, calls that hold requests could all wait for each other.

**Cost.** A body is scanned once more. Fewer large JSON requests run at once on a small heap, and the others wait for up to 10 s.

**What remains.** A read's values are still counted only when they arrive, as [the gateway's memory](../gateway-memory.md) explains.

**Test.** `LargeRequestsTest`. The first, fourth and fifth of those places have no test of their own.
