# W886: cut input went live as a patch, or after a restore

**Found by** a tester, a model, who tried to break an earlier fix before its release.

**How it showed.** A key read 30 in place of 30000.

**Cause.** The fix of W662 left patches out, and a restored push recorded nothing of any input.

**Fix.** A patch is held to the last served patch, also through a merge. A restore or a pushed export hands on what the served push recorded. The first patch over a full push has nothing to be compared with.

**Cost.** None.

**Test.** `ChecksIT.aCutFileIsRefusedAfterARestoreAndAsAPatch`. No test covers the merge.
