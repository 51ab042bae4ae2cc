# S40: after a restore, a short push needed no --confirm

**Found by** a tester, a model: one that tested this release's backups and ordered deletes.

**How it showed.** A restored dataset with a time to live counted 0 keys, so a push of one key replaced its 2,000.

**Cause.** Its keys come back through the stream, and the check against streamed keys was only for a dataset that had no push.

**Fix.** A restored push without rows counts as none. The restore reports all keys of its file.

**Cost.** None.

**Test.** `BackupIT.aRestoredStreamStillGuardsAgainstAShortPush`, which fails at the short push with the fix undone.

**Rerun.** Its script no longer shows it, in one run without its variants.
