# H1508: modest pipelines from 3,000 clients ended a gateway while the servers stalled

**Found by** a tester, a model.

**Cause.** A connection's first thousand requests counted only as their bytes on the wire, which fit its free 32 KiB, though they took about ten times that. A whole buffer was decoded before the budget was asked.
And once a client has closed its end, Netty reads the rest of its input whether or not reading is paused (`EpollRecvByteAllocatorHandle.continueReading`).

**Fix.** Every request counts its overhead. Nothing is decoded without room, and once half of the budget is taken, room is asked for after each 256 bytes. What has been read without room goes to the spill, which already kept input in order.

That passed the test below, but the tester's script still ended the gateway. By my estimate a decoded `GET` took 290 bytes and was charged 220, and the keys of all connections' reads took more again, outside any budget.
So a command now shares its name and keeps no spare room, and while memory is tight a run has at most 32 keys. The script then passed. The two changes weren't measured apart, and neither was the heap that is left.

Pausing inside the decoders would have needed no file. But it leaves up to 64 KiB in each connection outside the budget, and adds a state that a close, a stop and a refusal would each have to know.

**Cost.** While memory is tight, a pipeline may go through a temporary file in small pieces.

**Test.** `LimitsTest.pipelinesBehindAStallTakeNoMoreThanTheirConnectionsMay`. Before the fix a connection allocated 819 KB, or 1,163 KB if its client had closed its end. The test allows 393 KB, garbage included.
