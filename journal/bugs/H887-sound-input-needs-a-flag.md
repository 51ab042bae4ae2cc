# H887: three kinds of sound input need a confirmation

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** These are refused: a grown topic whose keys are each written once, the row `id,Indonesia` under `id,name`, and rows that all end in a delimiter.

**Cause.** The fixes of W647 and W658 stop at them.

**Fixed for topics.** The feed now reads ahead, and stops only at a key that is in two partitions (see W647). `GrownTopicsIT.keysThatAreEachWrittenOnceNeedNoOption` failed before that.

**Kept as a cost for CSV.** Each CSV file is byte for byte a joined or shifted one too. Wrong rows are worse than a refusal that names its confirmation.

**Test.** `AwkwardTextTest` covers the refusals and the confirmations. `aRowWhoseKeyIsItsColumnsNameNeedsNoConfirmation` is expected to fail.
