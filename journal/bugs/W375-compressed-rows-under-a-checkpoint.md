# W375: a compressed row came back undecoded once its version had a checkpoint

**Found by** `CompressionIT`, minutes after checkpoints stopped being versions. No release had it.

**Cause.** A client decompresses a value only if its position is 0, which means that a base gave it. Answers of a checkpointed version now name a higher position.

**Options.** A sign on the position would keep such values compressed on the wire, but clients of 0.3.0 would still need them decoded. **Chosen:** the server decodes them for every client.
That costs a compressed version its smaller replies, but only once it has gone a checkpoint age without a full push.

**Tests.** The simulation's rows are too small to be compressed, so it had missed this. `CheckpointsTest` now has a larger one.
