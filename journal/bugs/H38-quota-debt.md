# H38: reads stayed refused after a quota was raised

**Found by** a tester, a model.

**How it showed.** 20 s after a quota went from 100 bytes to 100 MB a second, reads were still refused.

**Cause.** A debt is kept as a time, at the rate under which it was made.

**Fix.** A debt ends when its quota changes.

**Cost.** None.

**Test.** `QuotasTest`, which failed before the fix. The tester's script no longer shows it.
