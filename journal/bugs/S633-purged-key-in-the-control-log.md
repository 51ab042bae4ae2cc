# S633: a purged key stayed in the control log

A tester (a model) found it in release 0.4.0, with a script on real processes. After two failed pushes and a purge, three files still had the key and a value.

**Cause.** The reason for an abort was the pusher's error text, or the duplicate key that a server had found.

**Fix.** From format 5 on the controller keeps only fixed reasons from users (`AbortReasons`), and holds a duplicate key in memory for the pusher to ask for. The upgrade drops earlier reasons from the state, and that dataset's purges wait until the control log is trimmed past it.

**Test.** `ErasuresTest.theControlStateQuotesNoRowOfAFailedPush`.

**Cost.** `tarn versions` no longer shows a pusher's own reason. A pusher of 0.4.0, or one whose controller has just restarted, hears of a duplicate without the key.
