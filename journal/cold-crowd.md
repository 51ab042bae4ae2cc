# A crowd that starts cold

## The problem

With TLS, a server shook hands on its read threads, ahead of every queued get, and with all new callers side by side. A client dropped a handshake after its calls had timed out for 3 s, and began another.

`trials/crowd/cold_crowd.py` starts 500 clients with four lanes each beside a resident reader. Three servers share one core. One process can't start as fast as 500 machines, so at first nothing collapsed.
Signals therefore stop the servers for four fifths of the time. That also stretches every wait, so read the resident's latency from the runs without them.

| One run each, on a crowded machine | Before | After |
|---|--:|--:|
| Slowed servers: clients that had a read answered within 40 s | **28** of 500 | 437 and 385 |
| The crowd's reads that failed | 92% | 36% and 25% |
| The resident's reads that failed, with a timeout of 200 ms | 3.1% | 6.9% and 3.9% |
| The CPU that the servers got | 14.5 s | 22.2 and 15.6 s |
| Servers at full speed: the resident's p99 | 21.1 ms | 4.6 ms |
| The time until every client had a read answered | 14.1 s | 11.5 s |
| The crowd's reads that failed, with a timeout of 1 s | 0 of 9,888 | 124 of 10,291 |

**The slowed resident gained nothing,** and why is not known. Its p99 was over 100 ms before the crowd came.

## The design

- `Handshakes` has threads of the live rank, and a connection moves to a read thread once it is open. They are not the server's loop, whose stream and check-ins would wait behind a crowd.
- The listener takes one caller in each turn over its sockets. The rest wait in the kernel's backlog. One that has left meanwhile is closed before TLS begins.
- A client keeps a handshake until `Link`'s 10 s. So it has at most one under way on each connection, and lateness never repeats one.

The three were timed only together.

| Option | Why it was not built |
|---|---|
| A fixed number of handshakes at once, in the server | Silent or distant callers would hold the places |
| The same in the client, for all its connections | A frozen zone accepts connections and answers none, so it would hold the places for 10 s |
| Fail over only to servers that are connected | A new client in a frozen region would then fail its reads for 10 s |

## Costs

While reads fill a core, handshakes get a tenth of it. A connection that is cut in its handshake is replaced after 10 s, not about 4.

## Left

- **The first wide reads of a client with mixed reads still wait for their own connections.** Opening those in advance would add a handshake to each server for every client. Borrowing the usual connections would put small reads behind large ones.
  Past 64 servers the lanes share one connection, so no lane can be given over to large reads. None of these was timed.
- A client of a lost region still pays for refused connections at the prober's pace, on each lane.
