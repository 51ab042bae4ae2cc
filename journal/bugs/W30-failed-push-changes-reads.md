# W30: a failed push's column showed in reads

**Found by** a tester, a model.

**How it showed.** A push with a stray column failed on a duplicate key. Reads had that column from then on, and the feed and
the next push were refused for lacking it.

**Cause.** The schema was registered before the seal, and reads show the newest.

**Fix.** From control format 3 on, a push's schema gets its id at once, but reads and writers pass over it until the push is
served. A retry takes the same id. Reads of a held push show its schema, and tell servers so for projections and scores.

A push records which schema was shown when its own was derived. If another has been shown since, the controller joins the two
before the activation, and a writer's schema that was derived too early is refused and derived again.

A pusher of an earlier release takes every schema for shown, so its retry brought none, and the column stayed hidden. Its seal
now adopts the last schema if that is unshown.

**Options.** Registering at the activation leaves servers unable to read the rows that they load. Registering the old schema
again after a failure changes reads meanwhile, and makes the column a removed one.

**A first fix** showed a held push's columns once it was loaded, so an abort left them. They can't be hidden again, since writers
may have used them. It also aborted a push when another schema came in between, and missed a schema that was derived before
another push's activation and registered after it, which hid that push's columns.

**What remains.** A canary counts as served, so its columns stay as they do after a
rollback. Clients of earlier releases see an unshown schema and may write with it, so a failed push's column keeps its type, and
a read that meets such a value shows the column.

**Test.** `PushSchemasTest`, whose case for the aborted held push was an expected failure, and
`ReleasesIT.onlyThoseWhoReadAHeldPushSeeItsNewColumn`.

**Rerun.** Its script no longer shows it, in one run without its variants.
