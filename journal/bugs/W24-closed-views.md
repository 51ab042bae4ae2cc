# W24: closed views gave a later reply's bytes

**Found by** a tester, a model.

**How it showed.** `toArrays` after `close` returned other keys' values.

**Cause.** It lacked the check that `get` has.

**Fix.** Both check.

**Cost.** None.

**Test.** `CallersTest.closedViewsGiveNoArrays`.

**Rerun.** Its script no longer shows it, in one run without its variants.

## A buffer that was kept showed a later reply too

A buffer from `get` looked into a pooled array, which the next reply overwrote once the result was closed. The manual said so, but the mistake gave another key's value with no error.

**Fix.** A result whose `get` has shown pooled memory doesn't give that back, so the buffer stays right. `length` and `copyTo` show nothing, and keep the pool. The benchmarks' driver uses those.

| Option | Why not |
|---|---|
| An arena, whose buffers throw after `close` | The client runs on Java 17, which has none, and closing a shared one involves every thread |
| Set each buffer's limit to 0 at `close` | Slices and `asFloatBuffer()` have limits of their own, and the buffer would read as an empty value |
| Give the array back once its buffers are collected | A slice keeps the array, not the buffer |

**Cost.** A caller who stays with `get` pays about 80 ns more for a key of 1 KB, where a whole read costs the client [over 1,100](../client-read-path.md). With `copyTo`, and with `getAll`, no change shows.
The figures are CPU time in ns a key, with the collector's, from three JVMs each under G1 on a busy machine. A loop copied six replies of 16 values into pooled arrays, compared each value, and closed the result. No
cluster was timed.

| | `getAll` | `get` | `copyTo` |
|---|--:|--:|--:|
| Release 0.3.0 | 156–163 | 47–71 | |
| Now | 139–165 | 127–134 | 61–82 |

**Test.** `ValueViewsTest.aBufferStaysRightAfterItsResultIsClosed`, which fails if the array goes back.
