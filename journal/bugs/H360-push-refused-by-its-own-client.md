# H360: a push could fail with "Too many writes are waiting for the log"

**Found by** reading, while fixing H240. No release has it.

**Cause.** A push keeps up to 256 MiB unsaved, but an appender refused whatever waited past 128 MiB. With one log node a region a pusher has four appenders,
which hid that. With three or more it has one, so a pusher with over 2 GiB of heap would fail as soon as it outran the log.

**Fix.** The appender's limit is for streamed writes, whose callers can try again. A push is bounded by its own window, so the limit no longer applies to it. A restore's
records go to the stream, and keep to 64 MiB. Raising the limit would not do, since the windows of an executor's Spark tasks add up.

**Test.** `AppenderTest.aPushsWholeWindowMayWaitForThePacer`, seen to fail.
