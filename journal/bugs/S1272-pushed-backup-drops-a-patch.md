# S1272: a pushed backup dropped a patch from after its as-of time

**Found by** a tester, a model, who listed it as a lead.

**Cause.** The push's cut is raised to the export's end, so that no addition counts twice. That passed the cut of a patch that was served after the export.

**Fix.** The push stops there. Keeping the patch would put its cut below the base's, which no version has.

**Cost.** Such a push needs `--confirm=hidden-writes`, and the patch's job must run again.

**Test.** `AwkwardRestoresIT.aPushedBackupDropsNoLaterPatchUnasked`.

The tests of the latest fix fail at `890358b6`, which lacks it.
