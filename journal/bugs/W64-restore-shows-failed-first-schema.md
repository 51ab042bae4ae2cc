# W64: a restore showed the schema of a failed first push

**Found by** a tester, a model.

**How it showed.** After a restore, a put that fitted only the failed push was saved, and then failed every batch-get of its key.

**Cause.** The restore still took schema 1 for shown, as it always was before the fix of W54.

**Fix.** That exception is gone.

**Options.** None.

**Cost.** Nothing.

**Test.** `PushSchemasTest.aRestoreDoesNotShowAFailedFirstPushsSchema`, which failed before.
