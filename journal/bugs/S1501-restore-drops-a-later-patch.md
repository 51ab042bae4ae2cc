# S1501: a restore dropped a patch that was served while it read the backup

**Found by** a tester, a model.

**How it showed.** The patched key read as in the backup. The restore exited with 0, and named no patch.

**Cause.** The restore went back to its early cut only for streamed writes. So the patch survived only if an unrelated write happened to come too.

**Fix.** [A restore has one cut](../restores.md#one-cut-and-a-record-that-a-controller-owns), and a patch from after it stays on top. The same kind had another case: a patch that named an earlier cut or time could be served during the load, and then be dropped.
Such a patch is now aborted. A push or patch that is served between the command's start and its cut stops the restore. At first the command only named it, but the script showed that the patch was then still gone with exit 0.

**Tests.** `RestoreStagesTest.aPatchIsKeptOrRefused` and `SlowRestoreIT.aPatchAfterTheCutIsKeptAndOneBeforeItStopsTheRestore`. The tester's script accepts any output with the word "patch", which the announcement has,
so [a stricter copy](../trials/bugs/S1501-restore-drops-a-later-patch.py) patches after the announcement, and demands the row.
