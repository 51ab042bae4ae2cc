# S37: --skip-bad skipped a whole topic before the first push

**Found by** a tester, a model: one that tested the clients and connectors after this release's first fixes.

**How it showed.** Every message was skipped with "has no schema yet", the offsets were committed, and it exited with 0.

**Cause.** Any refusal counted as the message's fault.

**Fix.** A refusal says whether it is for want of a schema: none yet, a column without a type, one that can't be parsed, or S36's.
Those stop the feed.

**Cost.** None.

**Test.** `ScreenTest.skipsNothingWhileTheDatasetHasNoSchema`.

**Rerun.** Its script no longer shows it, in one run without its variants.
