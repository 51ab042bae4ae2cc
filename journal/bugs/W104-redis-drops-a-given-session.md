# W104: a Redis connection dropped the session that it had just been given

**Found by** a tester, a model.

**How it showed.** A gateway was paused while a dataset was deleted and made again. As it woke it took a token of the new dataset by `TARN.SESSION`, and the next `GET`
gave the value from before that session's write.

**Cause.** The session was filed under the id that the gateway knew by that name. Once it heard of the successor, it took the session for the deleted dataset's, and started an empty one.

**Fix.** A token is filed under its own dataset's id, and is kept at least until the gateway has known that dataset.

**Cost.** `Session` shows its dataset's id.

**Test.** `RedisSessionsTest`, which failed before.

**Rerun.** Its script no longer shows it, in one run.
