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
would be saved while the caller is told that it failed. Running them all would let a reader see half
of a `DEL` and `HSET`, which is the very thing that `MULTI` is used against. So a transaction takes reads, or one write of one
key, and anything else ends in `EXECABORT`.

**HDEL.** Setting fields to null would create an absent key's record. Reading first, and doing nothing on an absent key, would
lose the delete when another pooled connection has just written the key. So an absent key is read again until the answer's lag
reaches back to the command's arrival.

**Memory.** The first budget counted requests and rendered replies. Forty concurrent reads of one 16 MiB value still ran a
gateway with a 400 MB heap out of memory. Counting values as they arrive, and rendering off the heap, was not enough
either: unanswered hedges in the client kept finished requests alive. With both fixed, the same gateway lived through
three bursts of 100 such reads, answering 5 to 7 of each and refusing the rest as `OVERLOADED`.

## Large answers

`tarn bench gateway` showed the widest gaps on 100-key answers. A profile put a fifth of the samples in copies to a reply
buffer that grew into unpooled memory, and most of the rest in printing floats and looking for characters to escape.
Replies are now built from pooled pieces, base64 comes from the JDK, and strings are checked eight bytes at a time.

HTTP's median over the Java client's, one run each on different busy machines:

| Answer | Before | After |
|---|--:|--:|
| 100 × 1 KB of bytes | 5.0 | 2.0 |
| 100 × 15 KB of bytes | 4.8 | 2.8 |
| 100 × 1 KB records | 4.5 | 3.5 |
| 100 × 15 KB records | 2.9 | 2.0 |

Floats remain the widest gap: 100 records of 128 floats are 12,800 numbers to print. These are the best of 60 rounds over
131,072 Gaussian floats, through a Jackson generator into memory:

| Printer | ns a float | HTTP's median over the Java client's, 100 × 1 KB records | Kept |
|---|--:|--:|---|
| Jackson's `writeNumber` | 63 | | No |
| The JDK's `StringBuilder`, copied in by Jackson | 52 | 3.3, 3.8, 3.5 | No |
| The same, written past Jackson's buffer | 44 | Not measured | Yes |
| Our own digits, at commit `017ae19` | 21 | 2.6, 2.4, 2.5 | No |

The ratios are from three alternating runs on a quiet 32-core machine, where the medians were 1,704 and 1,274 µs. Our own
printer used that from 0.001 to 10 million, a float times the power of ten that it needs is exact as a double, and it matched
the JDK's text for every float. But printing numbers is a library's job, and 90 lines of bit tricks are not worth owning for a
quarter of one answer's time. A binary form of vectors would avoid the work altogether, and is not built.
