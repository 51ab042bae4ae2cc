# W97: Redis's hash commands changed the bytes of a union

**Found by** a tester, a model.

**How it showed.** In a field of null, long or bytes, `HSET` of `abcd` stored three other bytes, and `HGET` gave bytes as base64.

**Cause.** `RedisRead` chose the form by the field's type, not the value's branch. An argument that was UTF-8 reached the union as text, which a branch of bytes reads as base64.

**Fix.** Reads go by the branch. A branch of bytes or a fixed takes a Redis argument as it is, once no other branch has taken it.

**Options.** Giving it to the bytes first would turn numbers that programs write today into bytes.

**Cost.** A program that worked round it by sending base64 now stores that text. Values that were stored before stay as they were decoded.

**Test.** `RedisAnswersTest.bytesInAUnionAreAsTheyAre`, which failed before. The tester's script no longer shows it.
