# S1898: a first push could name a time later than its files

**Found by** a tester, a model, in release 0.6.0.

**How it showed.** Additions that were sent afterwards, with event times in between, were ignored.

**Cause.** The check ran only if the dataset had taken writes or patches. But the time also hides events that are yet to come.

**Fix.** The exemption is gone. See [S1897](S1897-patch-borrows-another-patchs-time.md).

**Cost.** A first push of old files as of the present stops once.

**Test.** `AsOfIT.aFirstPushMayNotNameATimeAfterItsFilesEither`.

**On real processes.** It showed on release 0.6.0. After the fix its script no longer showed it, and the control passed.
