# W665: a rerun of `write --add --id` after 11 minutes counts everything twice

**Found by** a tester, a model.

**Cause,** by reading. A run looks for an earlier one only within the 10 minutes for which ids are kept.

**Open.** No fix has been tried.

**Test.** `RerunTest.eachRowCountsOnceThoughTheRerunIsLate`, which is expected to fail.
