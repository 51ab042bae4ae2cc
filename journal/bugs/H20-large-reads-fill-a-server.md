# H20: large reads use up a server's direct memory

**Found by** a tester, a model.

**How it showed.** 100 reads of 48 MiB through a gateway, or a paused client with 128 reads of 16 MiB, made servers run out
of direct memory. Those reads got no answer.

**Cause.** `ServedConnection.onFrame` checks the unsent bytes only as a request arrives. Reads that were set
aside each allocate their reply later, with no check, and `Buffers` spares a lone connection. `ReadService.Aside` catches no
`Error`.

**Fix.** A connection's unsent bytes are checked again as each reply is allocated. Past 65 MiB the read gets `OVERLOADED`. An
`Error` in a read that was set aside fails that read (see H33).

**Options.** The limit for new requests, 32 MiB, would let one large reply cost the next its place. Holding the read until
the replies drain would keep a thread or a place in its lane for a caller that may be paused.

Replies that are still being built aren't counted there. Large ones take turns by the size of the heap (see H16), and a server
has as much direct memory as heap.

**Cost.** A caller that asks for more than 65 MiB at once, and takes it more slowly than the server makes it, sees some reads
refused.

**Test.** `UnreadRepliesTest`, in which one connection took 256 MiB before the fix.
The tester's scripts each passed in one run; the second rests on a race.
