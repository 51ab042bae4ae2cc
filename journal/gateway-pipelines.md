# Pipelined commands in a session

**Problem.** A Redis connection is a session, and clients pipeline. If two reads of one key are in flight at once, the
first can reach a replica that is ahead and the second one that is behind. Putting the replies in order doesn't help: the
key has gone backward.

| Option | Result |
|---|---|
| Run all commands at once, and order the replies | Breaks the session, as above |
| Run one command at a time | Right, but a pipeline of n reads takes n round trips to the servers |
| **Merge neighbouring reads into one batch-get with each key once, send neighbouring writes together, and run these groups in turn** | Chosen: right, and one round trip for each group |

One bad key must not fail its neighbours, so a group that is refused for its input runs again command by command.
HTTP requests are batches already and simply run in turn.

**Netty's ready-made parts that aren't used.** Its Redis codec has no RESP3. Its HTTP aggregator sends `100` and `413` at
once, ahead of the answers to earlier pipelined requests, and a client could take that 4xx for an earlier write's.

**MULTI.** An error for `MULTI` alone is not enough. Clients send the whole transaction without waiting, so its writes
would be saved while the caller is told that it failed. Writes are refused until `EXEC` or `DISCARD`.

**Memory.** The first budget counted requests and rendered replies. Forty concurrent reads of one 16 MiB value still ran a
gateway with a 400 MB heap out of memory. Counting values as they arrive, and rendering off the heap, was not enough
either: unanswered hedges in the client kept finished requests alive. With both fixed, the same gateway lived through
three bursts of 100 such reads, answering 5 to 7 of each and refusing the rest as `OVERLOADED`.
