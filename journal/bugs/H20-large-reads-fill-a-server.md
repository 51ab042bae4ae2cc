# H20: large reads use up a server's direct memory

**Found by** a tester, a model: report stress.md.

**How it showed.** 100 reads of 48 MiB through a gateway, or a paused client with 128 reads of 16 MiB, made servers run out
of direct memory. Those reads got no answer.

**Cause, as reported.** `ServedConnection.onFrame` checks the unsent bytes only as a request arrives. Reads that were set
aside each allocate their reply later, with no check, and `Buffers` spares a lone connection. `ReadService.Aside` catches no
`Error`.

**Open.** No fix has been tried.

**Test.** `UnreadRepliesTest.readsThatWereSetAsideTakeBoundedMemory` is expected to fail. Under a budget of 1 MiB, one
connection took 256 MiB.
