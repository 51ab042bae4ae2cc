# S1894: after a restore, a feed's later run shut the missing runs out

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** The backup had run 1, and runs 2 and 3 came after it. After the restore, run 3 was taken at once and opened the dataset. Run 2 was then refused as lower, and the sum stayed 1010 in place of 1110.

**Cause.** A restore sets the feed's highest run back. `FileRun.begin` took any higher number for a new run, and only `resume` looked for gaps. Any run from the awaited one on ended the wait, also after an accepted loss.

**Fix.** [The feed remembers its last runs](../missing-runs.md), and `RunOrder` takes only the first missing one, on both paths. The controller refuses a run above the awaited one. A backup with a run that the dataset's record has given up is awaited until the user says so.

**Tests.** `NumberedRunsIT.aRestoreTakesTheMissingRunsInTheirOrder`, `FileRunTest` from `afterARestoreOnlyTheNextMissingRunIsTakenAndWithItsOwnBytes` on, and `ResendRulesTest.anAwaitedFeedTakesNoNewRunAndNoUncheckedOne`.
`FileRunTest`'s bound on the feed's size now holds from its 257th run on.

**Cost.** See the entry above. A scheduled job fails until the missing runs are written.

**Runs.** The script showed the bug on 0.6.0. With the fix it and its control passed.
