# H75: after a restore, the nightly push was refused for a column that is only streamed

**Found by** a tester, a model.

**How it showed.** The unchanged job needed `--confirm` once, so the first night after a restore had no push.

**Cause.** A push's manifest lists the columns that it lacked. The one that restored a backup listed none, so all counted as
served.

**Fix.** An export names the columns that its version's push lacked, and the push that loads it takes those over. That holds for
Avro too.

**Cost.** Nothing.

**Test.** The last push of `BackupIT.anOrderedDeleteOutlastsPushesAndTheirBackup`, which failed before.
