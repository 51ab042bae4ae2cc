package dev.tarn.broker.kafka;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.storage.internals.epoch.LeaderEpochFileCache;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.jspecify.annotations.Nullable;

/**
 * An epoch that a log lists in memory, and that must be in its file before the epoch's first record is appended. Kafka then leaves
 * the file alone. It would wait for two syncs for one partition after another, even for those that never get a record. See
 * journal/bugs/H490-leaders-change-slowly.md. Thread-safe.
 */
final class NewEpoch {
    private final LeaderEpochFileCache epochs;
    private final Executor threads;
    private @Nullable CompletableFuture<?> written;

    NewEpoch(LeaderEpochFileCache epochs, int epoch, long startOffset, Executor threads) {
        this.epochs = epochs;
        this.threads = threads;
        Fields.call(epochs, "assign", new EpochEntry(epoch, startOffset));
    }

    /** The first call starts the write. */
    synchronized CompletableFuture<?> write() {
        if (written == null) {
            written = CompletableFuture.runAsync(() -> Fields.call(epochs, "writeIfDirExists"), threads);
        }
        return written;
    }
}
