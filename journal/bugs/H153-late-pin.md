# H153: `tarn cut` could hand out a cut that a checkpoint had already passed

**Found by** the oracle's random schedules: the pin reached a controller after an outage of 13 s, with a checkpoint age of 5 s.

**Cause.** The rule skipped a pin that was of no use any more, and reported success. The job then ran, and its push was refused.

**Fix.** The rule refuses such a pin, and `Cut.take` takes one new cut, which is as good because its caller has not seen the first. Pinning before the cut is taken would need
a second command, and a pin without offsets.

**Test.** `ControlFoldTest#aCutThatHasBeenPassedIsNotPinned`.
