# H1912: short sequences filled the heaps of all log nodes

**Found by** a tester of the write path at its limits.

**How it showed.** An application wrote each batch through its own `sequence()`. Each log node's heap grew by 45 KB for each, and all three ended.

**Cause.** Each sequence was a new producer, and Kafka remembers a producer for a day in each partition that it has written. Clients, commands and pushes' tasks did the same. Fetch sessions of readers that had gone stayed too.

**Fix.** A client's sequences share a producer in turn (`SpareAppenders`). A log node forgets a producer once it can repeat nothing, and turns new ones away past a share of its heap (`Producers`). `FetchSessions` bounds the sessions. [The list of bounds](../log-bounds.md) has the reasons.

**Tests.** `CrowdsIT` has a flood of writers, sequences that follow each other, and sessions, and all three fail on 0.6.0. `ProducersTest` has the times and the shares.

**Script.** On 0.6.0 two log nodes ran out of memory after 1,513 batches. With the fix it saved 2,636 batches with no failure, and the live heap stayed at 45 to 47 MB of 128. Its control passed. Each was one run.

**Cost.** Past the share, a new writer gets `OVERLOADED` and a new task waits. A closed sequence's threads and connections last 10 s longer.
