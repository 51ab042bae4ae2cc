package dev.tarn.server.count;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tarn.proto.CountWrites;
import dev.tarn.proto.SavedWrite;
import dev.tarn.proto.WatchKeys;
import dev.tarn.proto.WriteCount;
import dev.tarn.proto.WriteCounts;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.replication.Timing;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.work.Resources;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.stream.StreamStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A server's open watches. A replica that can't give all of a watch's counts fails, and another answers. Call it on the loop alone. */
public final class Watches {
    /** Servers hear of a new version or schema a little apart. */
    private static final long NEWS_MS = 1_000;

    /** How long a count waits for its writes. It outlasts a change of leader. */
    private static final long PATIENCE_MS = 10_000;

    /** Outlasts any write. */
    private static final long LIFETIME_MS = 60_000;

    /** The stream shares the threads, and each key may take a read of the disk. */
    private static final int KEYS_PER_JOB = 128;

    /** @param reserved for each key's writes */
    private record Watch(
            HostedReplica replica,
            WatchedKeys owner,
            long from,
            Map<ByteString, WatchedKey> keys,
            Map<ByteString, Long> reserved,
            Loop.Timer expiry) {
        void close() {
            expiry.cancel();
            keys.forEach((name, key) -> {
                key.room.reserve(-reserved.getOrDefault(name, 0L));
                owner.close(key, from);
            });
        }
    }

    private final Resources resources;
    private final AtomicLong roomBytes;
    /** No watch reserves this part. It is for others' writes to watched keys. */
    private final long spareBytes;

    private final Map<Long, Watch> open = new HashMap<>();

    public Watches(Resources resources) {
        this.resources = resources;
        spareBytes = resources.machine().heapBytes() / 32;
        roomBytes = new AtomicLong(resources.machine().heapBytes() / 8 + spareBytes);
    }

    /** Completes once the replica can count any write of the keys that is sent from then on. */
    public CompletableFuture<?> begin(HostedReplica replica, WatchKeys call) {
        if (!replica.view().serving() || replica.predatesLoss() || replica.lagMs() > Timing.FAR_BEHIND_MS) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The replica is behind");
        }
        BooleanSupplier ready = () -> replica.dataset().getSchemasCount() >= call.getSchemas()
                && replica.openView()
                        .filter(view -> view.serves(call.getVersion()))
                        .isPresent();
        return replica.waiters().until(ready, NEWS_MS).thenCompose(_ -> {
            if (!ready.getAsBoolean()) {
                throw new TarnException(
                        ErrorCode.UNAVAILABLE, "The replica lacks version " + call.getVersion() + ", or a schema");
            }
            replica.writer().requireKept(replica.share(call.getDoublings()));
            Layers layers =
                    requireNonNull(replica.view().version(call.getVersion())).layers();
            return readRows(
                            replica,
                            layers,
                            List.copyOf(register(replica, call).keys.values()))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            close(call.getWatchId());
                        }
                    });
        });
    }

    private Watch register(HostedReplica replica, WatchKeys call) {
        Map<ByteString, Long> reserved = new HashMap<>();
        for (int i = 0; i < call.getKeysCount(); i++) {
            long valueBytes = i < call.getWriteBytesCount() ? Integer.toUnsignedLong(call.getWriteBytes(i)) : 0;
            reserved.merge(
                    call.getKeys(i), WatchedKey.bytesOfWrite(call.getKeys(i).size(), valueBytes), Long::sum);
        }
        long neededBytes = reserved.entrySet().stream()
                .mapToLong(key -> WatchedKey.bytesOf(key.getKey()) + key.getValue())
                .sum();
        if (roomBytes.get() - spareBytes < neededBytes) {
            throw new TarnException(ErrorCode.OVERLOADED, "This server has no room to count so many writes now");
        }
        close(call.getWatchId());
        Watch watch = new Watch(
                replica,
                replica.writer().watched(),
                replica.position(),
                new LinkedHashMap<>(),
                reserved,
                resources.loop().schedule(LIFETIME_MS, () -> close(call.getWatchId())));
        for (ByteString key : call.getKeysList()) {
            watch.keys.computeIfAbsent(key, _ -> watch.owner.open(key, call.getVersion(), watch.from, roomBytes));
        }
        watch.keys.forEach((name, key) -> key.room.reserve(reserved.getOrDefault(name, 0L)));
        open.put(call.getWatchId(), watch);
        return watch;
    }

    private CompletableFuture<?> readRows(HostedReplica replica, Layers layers, List<WatchedKey> keys) {
        CompletableFuture<?> read = completedFuture(null);
        for (List<WatchedKey> some : Lists.partition(keys, KEYS_PER_JOB)) {
            read = read.thenCompose(_ -> onThread(replica, codec -> {
                some.forEach(key -> key.begin(layers, codec));
                return some;
            }));
        }
        return read;
    }

    /** Ends the watch. */
    public CompletableFuture<WriteCounts> count(CountWrites call) {
        Watch watch = open.remove(call.getWatchId());
        if (watch == null) {
            throw missed();
        }
        watch.expiry.cancel();
        HostedReplica replica = watch.replica;
        long last = call.getWritesList().stream()
                .mapToLong(SavedWrite::getOffset)
                .max()
                .orElse(-1);
        return replica.waiters()
                .until(() -> replica.position() > last || replica.openView().isEmpty(), PATIENCE_MS)
                .thenCompose(_ -> {
                    StreamStore stream = replica.stream();
                    if (stream.state().position() <= last) {
                        throw new TarnException(ErrorCode.UNAVAILABLE, "The replica doesn't have the write yet");
                    }
                    return onThread(replica, codec -> count(watch, call.getWritesList(), stream, codec));
                })
                .whenComplete((_, _) -> watch.close())
                .thenApply(counts -> counts.orElseThrow(Watches::missed));
    }

    private static Optional<WriteCounts> count(
            Watch watch, List<SavedWrite> writes, StreamStore stream, DatasetCodec codec) {
        StreamErasures erasures = new StreamErasures(stream, codec.placement());
        WriteCounts.Builder counts = WriteCounts.newBuilder();
        for (SavedWrite write : writes) {
            Optional<WriteCount> count = erasures.contains(write.getKey().toByteArray())
                    ? Optional.of(WriteCount.getDefaultInstance())
                    : Optional.ofNullable(watch.keys.get(write.getKey())).flatMap(key -> key.count(write, codec));
            if (count.isEmpty()) {
                return Optional.empty();
            }
            counts.addCounts(count.get());
        }
        return Optional.of(counts.build());
    }

    private <T> CompletableFuture<T> onThread(HostedReplica replica, Function<DatasetCodec, T> job) {
        return replica.jobs()
                .use(replica.activity(), resources.live().work(), () -> job.apply(DatasetCodec.of(replica.dataset())));
    }

    private void close(long watchId) {
        Optional.ofNullable(open.remove(watchId)).ifPresent(Watch::close);
    }

    private static TarnException missed() {
        return new TarnException(
                ErrorCode.UNAVAILABLE, "The replica didn't see all of the key's writes, or had no room to keep them");
    }
}
