# S602: after a restore of a patched version, feeds could not send their events again

**Found.** A testing model found it in release 0.4.0, with `restore_strands_feed_of_patched_dataset.py`. A key stayed at 11 of 16 views, and no rollback was left.

**Cause.** Each patch has its own event time, and a backup had one for all keys. So the restored dataset refused every event from before the newest patch.

**Fix.** A backup has an item for each key whose time differs from the full push's, deleted keys included. The restore stores those in its base as `EventNotes`, as merged patches already did, so they outlast checkpoints, growth and later backups.
A backup of 0.4.0 lacks the times. A restore that would give up fed rows for one is refused.

**Test.** `BackupIT.eachKeyOfAPatchedVersionKeepsItsOwnEventTime`.

**Cost.** Such a backup is in format 3, which 0.4.0 refuses, and it needs control format 5. Each such key costs one more entry until the next full push, and an event from before the latest time costs one more look-up.
