# H461: little is answered as a tenfold overload begins

Nine reads in ten must fail then. But in the first half second, simulated servers answer only 43% of their capacity in time for 100 clients, and 13% for 1,000.

Each client has to find out for itself that a server is late. Until the last has, they have sent several times more work than fits in a timeout of 100 ms, and refusing it costs half as much as answering.
[Three changes](../overload.md#the-first-seconds) shortened that from 2.5 s. What is left needs a server that answers the newest reads first, and its queue is in the sockets, where it can't be reordered.

Real servers fared better: with 1,000 clients at 8.5 times the peak, 79% of the peak was answered in the first whole second.

**Fixed** by [a queue in the server](../queue.md), which cuts its backlog at once and lets refusals wait behind answers. `ManyClientsTest.halfOfThePeakIsAnsweredEvenAsATenfoldOverloadBegins` failed before.
Real servers answered 97% of the peak in that half second, in one run.
