# W34: a refused second open unlocked a folder

**Found by** a tester, a model.

**How it showed.** Another process could then open the running reader's folder.

**Cause.** Closing any descriptor of a file drops the process's POSIX lock on it.

**Fix.** `ServerDisk` keeps the real paths that this process has open, and looks there first.

**Options.** At first each class loader had a set of its own, so a second one still dropped the lock. The paths are now kept as system properties.

**Cost.** None.

**Test.** `ServerDiskLockTest`.

**Rerun.** Its script no longer shows it, in one run without its variants.
