package dev.tarn.push;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.PartitionScan;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Has a replica of each partition add the served version's ordered deletes to a push, whose own tasks have ended. */
final class OrderedDeletes {
    private static final int PARTITIONS_AT_ONCE = 8;
    private static final int ROUNDS = 40;
    private static final Duration PAUSE = Duration.ofSeconds(3);

    private final TarnClient client;
    private final Dataset dataset;
    private final Push push;

    private OrderedDeletes(TarnClient client, Dataset dataset, Push push) {
        this.client = client;
        this.dataset = dataset;
        this.push = push;
    }

    /** @param dataset as it was when the push began. With no streamed write by then, no delete lies below the cut */
    static CompletableFuture<SealPush> addTo(SealPush seal, TarnClient client, Dataset dataset) {
        if (dataset.getSpec().getOrderBy().isEmpty()
                || !dataset.getStreamed()
                || !States.inFormat(client.admin().state(), 3)) {
            return CompletableFuture.completedFuture(seal);
        }
        OrderedDeletes deletes = new OrderedDeletes(
                client, dataset, States.push(dataset, seal.getPushId()).orElseThrow());
        ExecutorService threads = Executors.newFixedThreadPool(PARTITIONS_AT_ONCE);
        CompletableFuture<SealPush> result = new CompletableFuture<>();
        List<CompletableFuture<RowPage>> parts = IntStream.range(
                        0, dataset.getSpec().getPartitions())
                .mapToObj(partition -> CompletableFuture.supplyAsync(() -> deletes.carry(partition, result), threads))
                .toList();
        threads.shutdown();
        parts.forEach(part -> part.whenComplete((page, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            }
        }));
        CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> result.complete(
                        with(seal, parts.stream().map(CompletableFuture::join).toList())));
        return result;
    }

    private static SealPush with(SealPush seal, List<RowPage> parts) {
        SealPush.Builder whole = seal.toBuilder();
        for (int partition = 0; partition < parts.size(); partition++) {
            whole.addMinPosition(parts.get(partition).getPosition());
            PartitionManifest deletes = parts.get(partition).getDeletes();
            if (deletes.getKeys() > 0) {
                PartitionManifest rows = seal.getManifest().getPartitions(partition);
                whole.getManifestBuilder()
                        .addAttempts(parts.get(partition).getAttempt())
                        .setPartitions(
                                partition,
                                BlockTotals.of(rows)
                                        .plus(BlockTotals.of(deletes))
                                        .toManifest(deletes.getEndOffset())
                                        .toBuilder()
                                        .setDeletes(deletes.getKeys())
                                        .setDeletesFrom(rows.getEndOffset()));
            }
        }
        return whole.build();
    }

    /** Returns the scan's last page. It gives up once another partition has failed the result. */
    private RowPage carry(int partition, CompletableFuture<?> result) {
        for (int round = 1; !result.isDone(); round++) {
            Dataset now = States.requireDataset(
                    client.admin().state(), dataset.getSpec().getName(), dataset.getId());
            LastPage last = new LastPage();
            try {
                client.admin()
                        .scan(now, partition)
                        .carryingDeletesTo(push.getId())
                        .run(client.region(), push.getCut(partition), last);
                if (last.page.getBeforeLoss()) {
                    throw new TarnException(
                            ErrorCode.CONFLICT, "The dataset's log has lost records. See `tarn status`");
                }
                return last.page;
            } catch (TarnException e) {
                if (round == ROUNDS
                        || e.code() == ErrorCode.FORBIDDEN
                        || e.code() == ErrorCode.CONFLICT
                        || States.push(now, push.getId())
                                .filter(States::running)
                                .isEmpty()) {
                    throw new TarnException(
                            e.code() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : e.code(),
                            "The push can't take over the dataset's ordered deletes. " + e.getMessage(),
                            e);
                }
                Uninterruptibles.sleepUninterruptibly(PAUSE);
            }
        }
        throw new TarnException(ErrorCode.UNAVAILABLE, "Another partition has failed");
    }

    private static final class LastPage implements PartitionScan.Pages {
        RowPage page = RowPage.getDefaultInstance();

        @Override
        public void startOver() {}

        @Override
        public void add(RowPage next) {
            page = next;
        }
    }
}
