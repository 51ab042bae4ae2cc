package dev.tarn.server.scan;

import dev.tarn.proto.PartitionManifest;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.batch.BlockTotals;
import java.util.concurrent.CompletableFuture;

/** A server's attempt at one partition of a push. One thread at a time may call. */
final class BatchAppender {
    private final BatchPartition log;
    private final BlockBuilder builder;
    private CompletableFuture<Long> endOffset = CompletableFuture.completedFuture(0L);

    BatchAppender(BatchPartition log, long attempt) {
        this.log = log;
        builder = new BlockBuilder(attempt);
    }

    void add(byte[] key, byte[] value) {
        if (!builder.fits(key, value)) {
            send();
        }
        builder.add(key, value);
    }

    /** The manifest will end past the block, even if no row follows. Completes once it is saved. */
    CompletableFuture<Long> addBlock(byte[] block) {
        endOffset = endOffset.thenCombine(log.append(block), (highest, offset) -> Math.max(highest, offset + 1));
        return endOffset;
    }

    /** Completes once all that was added is saved. */
    CompletableFuture<PartitionManifest> flush() {
        if (!builder.isEmpty()) {
            send();
        }
        BlockTotals totals = builder.totals();
        return endOffset.thenApply(totals::toManifest);
    }

    private void send() {
        var _ = addBlock(builder.finish());
    }
}
