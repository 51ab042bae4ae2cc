# S951: after a clock was slewed, an abandoned write undid a later one

**Found by** a tester, a model.

**How it showed.** A gateway's clock was slewed forward by 1.5 s. A write then lay in a stalled link, its caller hung up, and it landed on top of a newer one.

**Cause.** A writer took two monotonic clocks to differ by under a thousandth, and read a log node's clock only when it was put off. But a time daemon slews the monotonic clock too, by up to a tenth. So stamps were later than their attempts.

**Fix.** A writer counts only four fifths of the time since its reading. Every answer to a stamped attempt now tells the node's time, which keeps a busy writer's stamps close.

**Cost.** About 40 bytes for each partition in an answer. A writer that was idle for 30 s is put off once by a partition that others write.

**Test.** `AttemptsTest.aStampIsNotAheadThoughBothClocksAreSlewed`.
