package dev.tarn.client.write;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.tarn.client.Internal;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.control.ControlView;
import dev.tarn.client.control.Placements;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.SavedWrite;
import dev.tarn.proto.WatchKeys;
import dev.tarn.proto.WriteCount;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Has replicas tell what keys had just before a caller's writes. Only they know which of the earlier writes counted. Thread-safe. */
@Internal
public final class WriteCounter {
    /** For so long it tries again while all replicas refuse. A write is as patient with a log that stalls. */
    private static final long PATIENCE_MS = WriteQueue.PATIENCE_MS;

    private static final long PAUSE_MS = 200;

    /** A write to come, for which replicas reserve room. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Planned(byte[] key, int valueBytes) {}

    /** Replicas note what each write of some keys finds. */
    public interface Watch {
        /** As it was when the watch began. */
        Dataset dataset();

        /** Ends the watch, so call it exactly once, even with no writes. A count fails if no replica can give it. */
        List<CompletableFuture<WriteCount>> count(List<SavedWrite> writes);
    }

    private final Loop loop;
    private final Transport transport;
    private final ControlView control;
    private final String region;
    private final LongSupplier ids;

    public WriteCounter(Loop loop, Transport transport, ControlView control, String region, LongSupplier ids) {
        this.loop = loop;
        this.transport = transport;
        this.control = control;
        this.region = region;
        this.ids = ids;
    }

    /**
     * Send the writes once this has completed. They are counted in the version that the region serves, or in the session's if that
     * is newer, and the session then keeps to that version.
     */
    public CompletableFuture<Watch> watch(String name, Function<Dataset, List<Planned>> keys, Session session) {
        return watch(name, keys, session, loop.nowMs() + PATIENCE_MS);
    }

    private CompletableFuture<Watch> watch(
            String name, Function<Dataset, List<Planned>> keys, Session session, long retryUntilMs) {
        return control.syncFor(name, TarnClient.CONNECT_TIMEOUT_MS).thenCompose(state -> {
            Dataset dataset = States.requireDataset(state, name, 0);
            int[] none = {};
            long version = Math.max(
                    States.currentVersion(States.asServedIn(dataset, region)).getNumber(),
                    session.floors(dataset, none, new long[0]));
            OpenWatch watch = new OpenWatch(state, dataset, version, keys.apply(dataset));
            return watch.begun()
                    .handle((done, failure) -> {
                        if (failure == null) {
                            session.observe(dataset, version, none, new long[0]);
                            return CompletableFuture.<Watch>completedFuture(watch);
                        }
                        watch.count(List.of());
                        return loop.nowMs() >= retryUntilMs
                                ? CompletableFuture.<Watch>failedFuture(unwatched(TarnException.from(failure)))
                                : pause().thenCompose(paused -> watch(name, keys, session, retryUntilMs));
                    })
                    .thenCompose(Function.identity());
        });
    }

    private CompletableFuture<Void> pause() {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        loop.schedule(PAUSE_MS, () -> paused.complete(null));
        return paused;
    }

    private static TarnException unwatched(TarnException cause) {
        return new TarnException(
                cause.code() == ErrorCode.OVERLOADED ? cause.code() : ErrorCode.UNAVAILABLE,
                "Nothing was written, since no replica could count the write. " + cause.getMessage(),
                cause);
    }

    private final class OpenWatch implements Watch {
        private final Dataset dataset;
        private final KeyPlacement placement;
        private final Map<Integer, PartitionWatch> partitions = new TreeMap<>();

        OpenWatch(ClusterState state, Dataset dataset, long version, List<Planned> keys) {
            this.dataset = dataset;
            int doublings = Partitions.readDoublings(dataset);
            placement = KeyPlacement.of(dataset.getSpec(), doublings);
            Map<Integer, WatchKeys.Builder> calls = new TreeMap<>();
            for (Planned write : keys) {
                calls.computeIfAbsent(placement.partition(write.key()), partition -> WatchKeys.newBuilder())
                        .addKeys(ByteString.copyFrom(write.key()))
                        .addWriteBytes(write.valueBytes());
            }
            calls.forEach((partition, call) -> {
                call.setDatasetId(dataset.getId())
                        .setPartition(partition)
                        .setDoublings(doublings)
                        .setVersion(version)
                        .setSchemas(dataset.getSchemasCount())
                        .setWatchId(ids.getAsLong());
                partitions.put(
                        partition,
                        PartitionWatch.begin(
                                loop, transport, region, Placements.replicas(state, dataset, partition), call.build()));
            });
        }

        CompletableFuture<Void> begun() {
            return CompletableFuture.allOf(
                    partitions.values().stream().map(PartitionWatch::begun).toArray(CompletableFuture<?>[]::new));
        }

        @Override
        public Dataset dataset() {
            return dataset;
        }

        @Override
        public List<CompletableFuture<WriteCount>> count(List<SavedWrite> writes) {
            // The writes went by the dataset's name.
            boolean same = States.dataset(control.state(), dataset.getSpec().getName())
                    .filter(now -> now.getId() == dataset.getId())
                    .isPresent();
            List<CompletableFuture<WriteCount>> counts = new ArrayList<>();
            for (SavedWrite write : writes) {
                PartitionWatch watch =
                        partitions.get(placement.partition(write.getKey().toByteArray()));
                counts.add(
                        same && watch != null
                                ? watch.add(write)
                                : failedFuture(
                                        new TarnException(ErrorCode.UNAVAILABLE, "The dataset has changed meanwhile")));
            }
            partitions.values().forEach(PartitionWatch::end);
            return counts;
        }
    }
}
