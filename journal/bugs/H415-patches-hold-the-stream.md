# H415: after three patches the stream was never trimmed again

**Found by** an independent test. No release had it.

**Cause.** A checkpoint of the version with patch A also fitted the version with A and B. That gave the second a recent time, so it was never due, while B went on reading the stream from its own cut.

**Options.** Ageing a version by its oldest patch would have made two checkpoints where one is needed. **Chosen:** a checkpoint fits a version only if it covers all the patches that it has passed. `CheckpointsTest` has the case.
