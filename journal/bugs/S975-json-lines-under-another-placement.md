# S975: JSON Lines brought erased keys back under another `--place-by`, or behind other lines

A tester (a model) found it, with a script on real processes.

**Cause.** A load searched only the ledgers that fit the target, and only if a file's first line had an export's mark.

**Fix.** Keys are looked up in each ledger under that ledger's own placement. The reader of JSON Lines reports a mark on any line before it hands the rows on.

**Test.** `InheritedErasuresIT.jsonLinesStopUnderAnotherPlacementAndBehindOtherLines`.

**Cost.** A look at each line's last bytes.

**Limits.** Spark's check still reads only each file's first line. A ledger of other key columns can't be searched.
