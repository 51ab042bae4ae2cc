# W648: a patched version's backup, pushed into its own dataset, counted a late event twice

**Found.** A testing model found it in release 0.4.0, with `pushed_backup_counts_late_event_twice.py`. A key went from 11 to 12.

**Cause.** The export had only the full push's event time, and nothing looked at the events that were already in the stream.

**Fix.** A backup keeps each key's time, as in [S602](S602-restore-strands-events.md). For an export that can't, `ExportedAdditions` searches the stream for such events and refuses the push.

**Test.** `BackupIT.anEventThatAPatchHadCountedDoesNotCountOverItsExport`.

**Cost.** The push of such an export reads the stream from its cut to its end.
