# S1892: a closed Redis pipeline undid newer saved writes

**Found by** a tester, a model. It is what remained of [S625](S625-close-behind-a-pipeline.md).

**How it showed.** A gateway stood still for 0.2 s. A caller timed out, closed its pipeline of 2 MB, and saved newer values elsewhere. The gateway woke and wrote the old values over them, in 9 of 10 trials here.

**Cause.** The close waited behind the pipeline. The gateway doubted its caller only after 300 ms without a sign of it, and stamped an earlier attempt with the present time.

**Fix.** While a backlog may exist, `CallerSocket.doubtMs` dates each attempt back to when the caller was last known to be there. That is the handshake, a reply that has had two round trips to draw a reset, or the start of a drain.
It also counts bytes that lie unread in the kernel, since the producer's thread can wake before the connection's. The 300 ms now only say when to read on.

**The same mistake elsewhere.**
- A newer write through the *same* gateway is not covered by any stamp, since a leader takes one producer's batches in their order. That also held for a close among undecrypted TLS bytes. `CallerOrder` holds such a batch back, has the gateway read on, and sends it once the caller was seen.
- A dataset's change over pipelined HTTP was refused only for unread TLS. It is now refused for any doubt.
- A reply that had just left counted as a sign of life, though its reset takes a round trip. That never showed on loopback.

| Option for the same gateway | Why not |
|---|---|
| The leader treats a dated-back batch as another writer's | Both writes can be in one batch |
| A second producer for doubtful connections | The newer write is usually a pipeline too |
| Always read the whole pipeline first | It spills every large pipeline, and still races with the last bytes |
| Put a stand-in in its place at the attempt | Living callers with common keys would get unknown outcomes |

**Cost.** One more `getsockopt` for each check of a caller, and one lock that a gateway's writes pass. Large pipelines that share keys wait for each other's drain. On 32 quiet cores, `valkey-benchmark` sent `SET`s of 100 bytes to one region, three times each in turn. The differences lie within the old release's range, but the median for distinct keys is 11% lower.

| `SET`s a second | 0.6.0 | With the fixes, at `cc1d4cae` |
|---|---|---|
| 8 pipelines of 1,000, distinct keys | 22,681; 30,626; 32,183 | 26,944; 27,317; 30,011 |
| The same on 1,000 shared keys | 21,028; 29,343; 33,179 | 32,185; 28,317; 31,003 |
| 200 connections without pipelines | 5,434; 6,296; 5,833 | 5,957; 5,682; 5,718 |

**What remains.** A link that is so slow that a closed socket's rest outlasts 50 checks of reading. That is [S617](S617-late-request-through-a-proxy.md)'s limit.

**Tests.** `LateChangesTest.aWriteIsDatedBackToBeforeACloseThatAPipelineMayHide` and `CallerOrderTest`.

**Rerun.** Its script showed it on 0.6.0 here, and no longer does. The control passes. One run each.
