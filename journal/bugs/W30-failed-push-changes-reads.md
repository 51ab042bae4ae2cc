# W30: a failed push's column showed in reads

**Found by** a tester, a model: report leads.md.

**How it showed.** A push with a stray column failed on a duplicate key. Reads had that column from then on, and the feed and
the next push were refused for lacking it.

**Cause.** The schema was registered before the seal, and reads show the newest.

**Fix.** From control format 3 on, a push's schema gets its id at once, but reads and writers pass over it until the push is
served or, if it is held, loaded. A retry takes the same id. If another schema is added in between, the push is aborted, since
that one lacks its columns; the same schema from a writer is simply shown.

**Options.** Registering at the activation leaves servers unable to read the rows that they load. Registering the old schema
again after a failure changes reads meanwhile, and makes the column a removed one.

**What remains.** A dataset's first schema is shown at once. A failed push's column keeps its type, as clients of earlier releases
see the schema and may write with it. A held push that an operator aborts after it was loaded leaves its columns.

**Test.** `PushSchemasTest`.
Two of its cases fail with the fix taken out. `failed_push_changes_reads.py` no longer shows it.
Its case for the aborted held push is expected to fail.
