package dev.tarn.push;

import com.google.common.base.Suppliers;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Log;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.CarriedId;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.rules.ErasureRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Appends a backup's write ids to a stream, so that a write which the backup has stays a repeat over it. Finish it before the push takes its cut.
 * For one thread at a time.
 */
public final class BackupIds {
    private static final int BATCH_BYTES = 1 << 20;

    private final Log log;
    private final Supplier<CompletableFuture<?>> announced;
    private final Dataset dataset;
    private final KeyPlacement placement;
    private final ErasedKeys erased;
    private final long origin;
    private final Map<Integer, List<CarriedId>> waiting = new TreeMap<>();
    private long waitingBytes;
    private boolean any;

    /** @param erased these keys must not reach the log again */
    public BackupIds(TarnClient client, Dataset dataset, ErasedKeys erased) {
        log = client.log();
        // A purge must know that the stream has keys, even if the restore ends here.
        announced = Suppliers.memoize(() -> ErasureRules.streamMayHaveKeys(dataset)
                ? CompletableFuture.completedFuture(null)
                : client.admin()
                        .submit(Command.newBuilder()
                                .setDataset(dataset.getSpec().getName())
                                .setDatasetId(dataset.getId())
                                .setCarryIds(Nothing.getDefaultInstance())
                                .build()));
        this.dataset = dataset;
        this.erased = erased;
        placement = KeyPlacement.of(dataset.getSpec());
        origin = client.admin().newId() | Long.MIN_VALUE;
    }

    /** Takes any item of the backup. Await the result before the next. */
    public CompletableFuture<?> add(KeptKey item) {
        if (item.hasWriteId() && !erased.contains(placement, item.getKey().toByteArray())) {
            CarriedId id = CarriedId.newBuilder()
                    .setKey(item.getKey())
                    .setId(item.getWriteId())
                    .setOrigin(origin)
                    .build();
            waiting.computeIfAbsent(placement.partition(item.getKey().toByteArray()), unused -> new ArrayList<>())
                    .add(id);
            waitingBytes += id.getSerializedSize();
            any = true;
        }
        return waitingBytes < BATCH_BYTES ? CompletableFuture.completedFuture(null) : flush();
    }

    /** Completes with what the push must say of the backup. */
    public CompletableFuture<Exported> finish(Exported backup) {
        return flush().thenApply(saved ->
                backup.toBuilder().setIdsOrigin(any ? origin : 0).build());
    }

    private CompletableFuture<?> flush() {
        return waiting.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : announced.get().thenCompose(unused -> append());
    }

    private CompletableFuture<List<Long>> append() {
        List<CompletableFuture<Long>> appends = new ArrayList<>();
        waiting.forEach((partition, ids) ->
                appends.add(log.append(Topic.stream(dataset), partition, MarkRecords.carrying(dataset, ids))));
        waiting.clear();
        waitingBytes = 0;
        return StreamMarks.all(appends);
    }
}
