# H1913: idle connections ended the log nodes of a secure cluster

**Found by** a tester of the write path at its limits.

**How it showed.** About 4,500 connections that each sent one byte of a handshake ended a log node with a heap of 256 MB.

**Cause.** Only the descriptors limited Kafka's connections, and a handshake had ten minutes.

**Fix.** The heap limits them too, at both ports. `GuardedSelector` closes a handshake after 10 s. When the port is full it closes those that have sent no request, then the idlest, and followers last. See [the list of bounds](../log-bounds.md).

**Tests.** `GuardedSelectorTest` has the handshake's time and both kinds of crowd. `StrangersIT` still passes.

**Script.** On 0.6.0 both nodes ran out of memory. With the fix, after 4,800 connections to each of two nodes none had ended, and none of 76 writes had failed. The variant with certificates at 128 MB and the control passed too. Each was one run.

**Cost.** A secure node with a heap of 2 GB takes about 7,700 connections. More callers than that take turns, and pay for handshakes.
