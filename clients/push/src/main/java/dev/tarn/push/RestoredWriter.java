package dev.tarn.push;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.records.StreamRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Appends a push's {@code Restored} records to the stream. They count only once that push is served. */
final class RestoredWriter {
    private final BlockSender sender;
    private final Dataset dataset;
    private final KeyPlacement placement;
    private final long pushId;
    private final CompletableFuture<List<Long>> allSaved = new CompletableFuture<>();
    /** Empty until a record is added. */
    private final List<Long> ends = new ArrayList<>();
    /** Plus one until {@link #finish}. */
    private long unsaved = 1;

    RestoredWriter(BlockSender sender, Dataset dataset, long pushId) {
        this.sender = sender;
        this.dataset = dataset;
        this.pushId = pushId;
        placement = KeyPlacement.of(dataset.getSpec());
    }

    /** Completes when there is room for the next, and fails once any has failed. */
    CompletableFuture<?> add(ByteString key, Delta piece) {
        if (allSaved.isCompletedExceptionally()) {
            return allSaved;
        }
        StreamRecord record = StreamRecords.restoring(key, piece, pushId, dataset);
        int partition = placement.partition(key.toByteArray());
        synchronized (this) {
            if (ends.isEmpty()) {
                ends.addAll(States.push(dataset, pushId).orElseThrow().getCutList());
            }
            unsaved++;
        }
        BlockSender.Send send = sender.send(partition, record.toByteArray());
        send.saved().whenComplete((offset, failure) -> {
            if (failure == null) {
                saved(partition, offset);
            } else {
                TarnException cause = TarnException.from(failure);
                allSaved.completeExceptionally(
                        cause.code() == ErrorCode.OUTCOME_UNKNOWN
                                ? new TarnException(
                                        ErrorCode.UNAVAILABLE, "The log did not confirm a part of the backup", cause)
                                : cause);
            }
        });
        return send.admitted();
    }

    /** Where each partition's records end, once all are saved. Empty if there were none. */
    CompletableFuture<List<Long>> finish() {
        countDown();
        return allSaved;
    }

    private synchronized void saved(int partition, long offset) {
        ends.set(partition, Math.max(ends.get(partition), offset + 1));
        countDown();
    }

    private synchronized void countDown() {
        if (--unsaved == 0) {
            allSaved.complete(List.copyOf(ends));
        }
    }
}
