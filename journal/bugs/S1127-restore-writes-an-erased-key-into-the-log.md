# S1127: a restore wrote an erased key into the target's log

A tester (a model) found it, with a script on real processes. It is the same bug as [S1068](S1068-backup-ids-put-erased-keys-into-the-log.md), which has the cause, the fix and the test.
