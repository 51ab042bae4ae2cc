# S1010: after an accepted loss, a retry was acknowledged and never counted

**Found by** a model, by reading, and then shown in the simulation. It was not tried on real processes.

**How it showed.** The log lost its end, with a push's cut. Before anything noticed, a write with an id got an offset below that cut, and its outcome was given as unknown. Its retry after `accept-loss` was saved, and the sum lacked it.

**Cause.** The push hides the first copy, and the retry was a repeat of that.

**Fix.** The replica that [hands over](../origins.md) the lost ids also reads what the log has taken since the loss, and carries those ids as strays. The first retry of one counts in the layers that hide it.

**Test.** `OriginsTest.aWriteThatGotBelowALostCutCountsWhenItIsRetried`.

**Cost.** None.
