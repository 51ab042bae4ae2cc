# H684: after `accept-loss`, a dataset stayed unreadable and unwritable

**Found by** a tester, a model, in release 0.4.0.

**Cause.** The log's leader epochs go back with its disks, and Kafka's client ignores metadata with a lower epoch than it has seen (`Metadata.updateLatestMetadata` in 4.4.0).

**Fix.** Producers and cursors forget a partition's epoch once three answers in a row, over at least 5 s, have named a lower one (`FallenEpochs`).

Three other places took a later epoch for the sign of a record from after a loss. An export could miss the writes since the loss, a replica that had read those could go on answering, and lost marks could pass unnoticed.
They now go by the append time too (`LogRecord.followsLoss`, `LossWitnesses.vouches`). `LossFence.isAhead` compares before the log takes any new record, and `LossCheck` goes by fingerprints, so both were left.

**Test.** `PacedProducerMetadataTest.aProducerFindsTheLeaderOfALogThatWentBack`, which was expected to fail until then.

**Cost.** A client that hears only a stale broker for that long believes it, as a new client would.
