# W1367: a rewrite's empty partition lacked its dictionary, and reads gave compressed bytes

**Found by** a tester, a model.

**How it showed.** A growth or an erasure rewrote a compressed push, and left a partition without rows. Under a checkpoint, a copy that was made later answered with zstd frames in place of values.

**Cause.** The rewrite's manifest ended such a partition at offset 0, before the dictionary. A copy that loaded only that much took the push for plain, while the checkpoint was compressed.

**Fix.** The manifest now ends past the dictionary. Release 0.4.0 has the bug too. So from format 5 on, `OldRewrites` moves the ends of its rewrites, and replicas seal those partitions again.

**Two rewrites (closed in 0.6.0).** If 0.4.0 rewrote the push once more from a copy that lacked the dictionary, the log no longer has that partition's dictionary. A replica can't see that by itself, since a plain base may hold a user's own zstd frames.
So a manifest now says whether its push is compressed. Pushers fill that in, and for an old rewrite a controller looks into the log. A replica refuses a compressed partition without a dictionary, and format 6 waits until a new push has replaced it.
The replica doesn't halt, since it must load that push.

**No rows at all (closed in 0.6.0).** Then no partition shows the push's coding, and the checkpoint over it was still served. The controller now reads that checkpoint. If no value begins like a zstd frame, every coding reads it alike, so it is served and no longer holds the format back.
Otherwise it is refused like the others. That also refuses a plain push of this history whose users streamed zstd frames of their own, which nothing can tell apart. `soIsAPushThatHasLostAllItsRowsAndDictionaries` read frames before the fix.

Copying the dictionary from another partition would mend most cases, but checkpoints from copies with and without it can't be told apart. Refusing single values would keep more keys served, but clients cache one coding for a whole version.

**Test.** `EmptyRewritesTest`, for a new rewrite and for a manifest as 0.4.0 sealed it. Its case of two rewrites was an expected failure, and now demands the refusal, the wait, and right values after a new push.

**Cost.** A field in the manifest, and a command between nodes. The replicas of a mended partition reopen it once, and refuse reads for that moment.
