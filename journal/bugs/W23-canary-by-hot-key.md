# W23: a read got another region's canary

**Found by** a tester, a model.

**How it showed.** A read without a session got the canary by sharing a session's read of a hot key.

**Cause.** Any higher version could be shared.

**Fix.** Only the same version is.

**Cost.** Reads on both sides of a swap don't share.

**Test.** `CallersTest.aHotKeySharesNoCanaryWithAReadThatHasNotSeenIt`.

**Rerun.** Its script no longer shows it, in one run without its variants.
