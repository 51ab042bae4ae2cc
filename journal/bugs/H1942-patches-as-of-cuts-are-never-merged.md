# H1942: patches as of cuts are never merged, until all patches are refused

**Open.** A tester, a model, found it on release 0.6.0, with `month/patches_as_of_cuts_are_never_merged.py`.

**How it showed.** A job took a cut for each patch. None of 256 patches was merged, and the next was refused with advice that didn't help.

**Cause.** `Pins.release` ends a cut's pin only for a full push, so each cut holds checkpoints back for a week, and merges wait for a checkpoint.

**Why it is open.** No fix was tried, for lack of time. Ending the pin when its patch is served needs care, since the manual says that a cut can be used more
than once.

**Test.** `ReleasesTest.aCutThatAPatchHasUsedHoldsNoCheckpointBack` is expected to fail. A patch without a pin becomes ready to merge, and after a patch with one the
checkpoint is refused.
