# H33: a read never ended after an Error

**Found by** a tester, a model.

**How it showed.** A get whose copies didn't fit in the heap had not ended after 20 s.

**Cause.** Its timer was cancelled, and only `RuntimeException` was caught.

**Fix.** Each step of a read, its delivery to each caller that shares it, and a read that was set aside fail the request on any
`Error` too.

**Cost.** None.

**Test.** `CallersTest.aReadEndsAfterAnError`.

**Rerun.** Its script no longer shows it, in one run without its variants.
