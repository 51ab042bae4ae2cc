# H1085: a large read through Feast failed

**Found by** a tester, a model.

**How it showed.** 12,000 entities with 1,536 floats each got `TOO_LARGE`.

**Cause.** The store split reads by keys, but not by bytes.

**Fix.** A call that is too large is made again in halves.

**Cost.** The halves may read different versions, as the parts of a read of over 10,000 keys already could.

**Test.** `test_a_read_that_is_too_large_for_one_answer_is_split`.
