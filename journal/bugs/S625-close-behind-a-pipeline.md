# S625: a large pipeline was written long after its caller had closed

**Found by** a tester, a model.

**How it showed.** A pipeline of 1 MB timed out at a paused gateway. When the gateway went on, it wrote about 560 abandoned values over newer ones.

**Cause.** The gateway asked its kernel whether the caller had closed. But the close waited in the caller's kernel, behind the rest of the pipeline.

**Fix.** `HiddenClose` notes when a connection may have such a backlog, and when its caller was last known to be there. If that was over 300 ms ago, the gateway reads on, and begins no
change until the input has run dry. It also reads on while a write waits for the log, so that it sees a close then. If it stands still for a second, the caller counts as gone until a reply has drawn no reset.
Pipelined HTTP takes the same path.

**Cost.** A Redis pipeline of over 16 KiB on a connection that was idle waits about 10 ms and four round trips. The writes under way in a large pipeline get errors if the gateway stands still for a second.

**What remained.** A close behind a backlog could stay hidden for up to a second. That became [S1892](S1892-closed-pipeline-undoes-newer-writes.md).

**Without memory.** At first the gateway went on writing if it had [no room to read on](H905-pipelines-fail-without-a-fault.md). It now reads on into a temporary file (`Spill`). If that fails too, the caller counts as gone after a second, until a reply
has drawn no reset. That costs errors, and only with full memory and a full or missing temporary folder, or after 512 MiB of one pipeline. Two more holes were closed with it. On a small heap, less than kernels hold passed for a drained backlog, and that
figure is now fixed at 48 MiB. And a backlog that built up behind a slow write was not noticed if the gateway had stopped reading at its first few commands.

**Tests.** In `LateChangesTest`: `nothingIsChangedForACallerWhoseCloseWaitsBehindItsPipeline`, `aCloseBehindMoreThanFitsInMemoryIsSeenWhileTheLogStalls` and `withNoRoomOnDiskEitherAGatewayRefusesWritesUntilAReplyHasDrawnNoReset`.
