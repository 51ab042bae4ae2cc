# W1905: a consumer whose user can't read all datasets got blank rows

**Found by** a tester, a model, on release 0.6.0, with `operating/changes_are_blank_for_a_reader_of_one_dataset.py`.

**How it showed.** Through Java or the command, every row came with an empty key and no value, and the token moved on.

**Cause.** A page's keys and values were marked `debug_redact`. Redaction finds a field's dataset in the messages around it, and a page names none.

**Fix.** Rows are never redacted: the call's right is checked, and the caller gets them whole or is refused, as with scans and streams. The report
proposed to take the dataset from the call. That still blanks rows whenever the node can't name the id, so it lost. The client also refuses a page
with a nameless row, which a server of 0.6.0 sends during an upgrade.

**Tests.** `RedactionTest.everyMarkedFieldOfAReplyLiesWithinItsDataset` walks the whole `Reply`, so it covers later fields too, and failed before
the fix. `SecurityIT.everyKindOfReadGivesAUserOfOneDatasetItsRows` tries gets, kept versions, projections, lists, scores, changes and `verify` as such
a user. Pushes, exports, erasures and embedded readers had such tests. No other call was blanked.

**Cost.** A consumer that has had blank rows must start again without a token.

**On real processes** the script showed the bug before the fix. After it, the script and its control passed.
