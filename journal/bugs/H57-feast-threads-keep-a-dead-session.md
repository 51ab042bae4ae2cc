# H57: with several writing threads, Feast's dead session never lapsed

**Found by** a tester, a model. The fix of H48 had left it.

**How it showed.** After `teardown` and `apply`, all writes of eight threads failed for good, and so did reads.

**Cause.** A session was kept while any write ran, and the threads queued for it, so one always did.

**Fix.** A read or write that is refused for a foreign session drops that dataset's session, and is sent again with a new one.
The refusal saved nothing. Other refusals drop none.

**Test.** `test_a_dataset_that_is_made_again_gets_a_new_session`. It replaces H48's test, which expected failures until the
session had lapsed.

**Rerun.** Its script no longer shows it, in one run without its variants.
