# W1367: a rewrite's empty partition lacked its dictionary, and reads gave compressed bytes

**Found by** a tester, a model.

**How it showed.** A growth or an erasure rewrote a compressed push, and left a partition without rows. Under a checkpoint, a copy that was made later answered with zstd frames in place of values.

**Cause.** The rewrite's manifest ended such a partition at offset 0, before the dictionary. A copy that loaded only that much took the push for plain, while the checkpoint was compressed.

**Fix.** The manifest now ends past the dictionary. Release 0.4.0 has the bug too. So from format 5 on, `OldRewrites` moves the ends of its rewrites, and replicas seal those partitions again.

**Open.** If 0.4.0 rewrote the push once more from a copy that lacked the dictionary, the log no longer has that partition's dictionary. Only a new push mends that. The other partitions still have the dictionary, so a fix is possible, but none was tried.

**Test.** `EmptyRewritesTest`, for a new rewrite and for a manifest as 0.4.0 sealed it. Its case of two rewrites is expected to fail.

**Cost.** A field in the manifest, and a command between nodes. The replicas of a mended partition reopen it once, and refuse reads for that moment.
