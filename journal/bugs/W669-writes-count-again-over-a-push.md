# W669: after an accepted loss, writes that the served push had counted again

**Found.** A testing model found it in release 0.4.0, with `accepted_loss_replays_puts_over_a_newer_push.py` and `retry_after_accepted_loss_counts_twice.py`. A feed's old puts undid the push, and a retried addition took a sum from 11 to 21.

**Cause.** The push's cut lay past the log's surviving end, while marks and ids went back to that end.

**Fix.** A halted replica hands over the lost writes' marks and ids, by [origin](../origins.md). A write that is sent again counts only in the versions that lack it. An earlier fix had only stopped the feeds.

**Test.** `AcceptedLossTest.aWriteThatAPushHasStaysARepeatThoughTheLogHasLostIt`, which was expected to fail until then, and `OriginsTest`.

**Cost.** See [origins](../origins.md#cost).
