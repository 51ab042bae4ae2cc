# S1102: a late push hid the writes of a backup that was restored into a new dataset

**Found by** a tester, a model, who tried to break the fix of [S610](S610-as-of-now-hides-writes.md).

**How it showed.** A job wrote its file, writes were saved, and the dataset was made anew from a backup. The retried push as of now exited with 0, undid a set and revived a deleted key.

**Cause.** Those writes lie in the restored push, and `HiddenWrites` looked only at the stream.

**Fix.** A served push that holds an export's streamed writes counts as unread up to that export's time. A push of older files then stops.

**Test.** `OvertakenInputIT.itUndoesNoWriteThatARestoredBackupHas`, which failed before.
