# H1384: a Redis key whose hash tag had a colon was refused

**Found by** a tester, a model.

**How it showed.** `{user:1}DATASET:KEY` was taken for a key of the dataset `{user`.

**Cause.** The name ended at the first colon, and the tag was looked for only within it.

**Fix.** The tag is found first. That costs nothing.

**Test.** `RedisTest.aHashTagMayHaveAColon`.
