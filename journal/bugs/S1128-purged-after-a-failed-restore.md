# S1128: an erasure read as purged while a failed restore had left the key in the log

A second tester (a model) found it, with a script on real processes. It is the same bug as [S1100](S1100-stopped-restore-leaves-keys-in-the-stream.md), which has the cause, the fix and the test.
