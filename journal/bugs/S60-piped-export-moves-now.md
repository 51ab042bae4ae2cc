# S60: an export that was piped in as of `now` hid the writes that were saved meanwhile

**Found by** a tester, a model, who attacked the fix of [W102](W102-restore-as-of-drops-event-times.md): script break4-piped-export-moves-now.py.

**How it showed.** Puts and deletes that were saved while the pipe was being read were gone once the push was served.

**Cause.** Only the whole input shows that it is an export, so that fix began the push a second time. `now` or an age was then resolved anew. It was known, and wrongly counted as a cost.

**Fix.** The second push takes the first one's moment: its cut for `now`, and its time for an age.

**Cost.** Nothing.

**Test.** `AsOfTest.aPushThatBeginsAgainKeepsItsMoment`, which fails if the moment isn't kept.

**Rerun.** Its script showed it before the fix, and not after, in one run of each.
