# H889: an ordered dataset's first plain put needs the controllers

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** With all controllers frozen, a put failed in a dataset that only a feed had written.

**Cause.** The fix of S612 records such a writer before its first write.

**Kept as a cost.** A write that went ahead unrecorded could be deleted by a late tombstone. The first write with an id or an event time waits in the same way, and the manual names all three.

**Test.** `OutagesIT.anOrderedDatasetsFirstPlainPutNeedsNoController`, which is expected to fail.
