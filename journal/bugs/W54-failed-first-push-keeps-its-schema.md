# W54: the columns of a failed first push showed in reads

**Found by** a tester, a model. The fix of W30 had left it.

**How it showed.** After a first push with a stray column failed, every later row had that column, and a good file was refused
for lacking it.

**Cause.** A dataset's first schema was shown at once.

**Fix.** It waits for its push like any other. While no schema is shown, the next one needn't fit those of failed pushes, whose
columns may have no defaults. Of two first pushes that overlap, the later is aborted unless its rows can be read under the joined
schema.

**Options.** Forgetting the schema would give its id to another, and a client with an old state would misread values.

**What remains.** A dataset that is streamed to shows its first schema at once, as a writer of an earlier release may be using it.

**Test.** `PushSchemasTest.aFirstPushThatFailsLeavesNoColumnAndBindsNoLaterSchema`, which failed before.

**Rerun.** Its script no longer shows it, in one run without its variants.
