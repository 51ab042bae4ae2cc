# O15: a step back of an application's wall clock timed its writes out

**Found by** a tester, a model, in the manual.

**How it showed.** After a step back of an hour, a producer that lost its broker never connected again. On release
0.2.0, three writes in a row ended as unknown after a log node was killed. With the fix they were saved in about 80 ms.

**Cause.** Kafka's producer times its back-offs by the wall clock. Tarn's own processes replace that class, which a library can't.

**Fix.** `SteadyProducers` gives each producer a monotonic clock, through a constructor that isn't public.

**A wrong guess.** The first test wrote to a new dataset after the step, and passed without the fix: a new topic resets the back-off.

**Cost.** One more place that is tied to the version of kafka-clients.

**Test.** `SteppedClockTest`, which fails without the fix. It needs `faketime`.
