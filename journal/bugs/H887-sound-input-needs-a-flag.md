# H887: three kinds of sound input need a confirmation

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** These are refused: a grown topic whose keys are each written once, the row `id,Indonesia` under `id,name`, and rows that all end in a delimiter.

**Cause.** The fixes of W647 and W658 stop at them.

**Kept as a cost.** Each CSV file is byte for byte a joined or shifted one too. To show that no key of a grown topic repeats, the feed would have to hold all its keys. Wrong rows are worse than a refusal that names its confirmation.

**Test.** `AwkwardTextTest` and `TopicFeedTest` cover the refusals and the confirmations. `aRowWhoseKeyIsItsColumnsNameNeedsNoConfirmation` is expected to fail.
