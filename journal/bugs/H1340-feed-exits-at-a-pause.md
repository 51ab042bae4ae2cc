# H1340: a running feed of messages without keys exited when its Kafka paused

**Found by** a tester, a model, who tried to break the fix of W647.

**How it showed.** After a pause of 20 s, `ingest` exited with "The messages did not arrive". No row was wrong.

**Cause.** Such a feed now reads ahead all the time, and an empty poll there was not among the timeouts that it retries.

**Fix.** It throws Kafka's `TimeoutException`, after which the feed goes on with the same message.

**Cost.** None.

**Test.** `trials/bugs/H1340-feed-exits-at-a-pause.py`. With the fix the feed went on through five pauses, and the run was ended during the sixth. CI has no test, since the pause must begin within a look ahead.
