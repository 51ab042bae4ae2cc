# W33: an expired value's order hid later writes

**Found by** a tester, a model: report servers.md.

**How it showed.** With `--ttl` and `--order-by`, a value at 100 expired, and a put at 50 was then saved and never read.

**Cause.** Expiry kept the order on purpose, though the manual says that all that was streamed expires together.

**Fix.** The order expires with the value. What is left is that of the last delete, which the manual says is remembered, or else
the pushed row's if that shows again. A checkpoint drops an ordered value only if it had expired at the cut, since it may have
kept out a write after the cut.

**Cost.** An expired ordered value can stay in one more checkpoint. Orders that a checkpoint of 0.2.0 has kept stay until the
key's next write expires.

**Test.** A case in `MergedRowsTest`, which failed before the fix. The tester's script no longer shows it.
