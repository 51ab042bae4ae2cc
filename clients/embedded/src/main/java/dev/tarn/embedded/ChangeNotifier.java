package dev.tarn.embedded;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.server.rows.Expiries;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.work.Activity;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells one listener of swaps and changes. It reads the reader's own stream stores from positions of its own, as a
 * follower would, so a slow listener holds up nothing and needs no queue. Compaction drops only writes that a later one
 * replaces, and a listener that a trim overtakes is told of a swap.
 *
 * <p>The loop starts one job at a time, and the jobs own the positions.
 */
final class ChangeNotifier implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeNotifier.class);
    private static final Set<Kind> WRITES = EnumSet.complementOf(EnumSet.of(Kind.ERASURE, Kind.ID));
    private static final int CHUNK_BYTES = 256 << 10;

    /** A small update can belong to a large row. */
    private static final int CALL_BYTES = 4 << 20;

    private static final long RETRY_MS = 1_000;

    /** A listener scans all rows at a swap, and erasures may come all day. */
    private static final long ERASURE_SWAPS_APART_MS = 60_000;

    private final Follower follower;
    private final ChangeListener listener;
    private final Activity activity;
    private final Executor thread;

    private boolean running;
    private boolean due;

    /** Only an erased key's hash is known, so an erasure is told as a swap. */
    private volatile boolean erasuresUntold;

    private volatile boolean mayTellErasures = true;
    private boolean resting;

    /** Null until the first swap has been told. */
    private @Nullable Serving told;

    /** By partition. */
    private long[] positions = {};

    /** The same. Empty without a time to live. */
    private Map<Integer, Expiries> expiries = Map.of();

    /** The rows that are too large, and whose calls have failed, so that the listener may keep their old values. */
    private final Set<Oversized> refused = ConcurrentHashMap.newKeySet();

    private volatile boolean mayRetell;

    private record Oversized(int partition, ByteString key) {}

    ChangeNotifier(Follower follower, ChangeListener listener, Activity activity, Executor thread) {
        this.follower = follower;
        this.listener = listener;
        this.activity = activity;
        this.thread = thread;
        activity.repeat(RETRY_MS, () -> {
            if (!refused.isEmpty()) {
                mayRetell = true;
                run();
            }
        });
    }

    Optional<String> trouble() {
        return Optional.of(refused.size())
                .filter(rows -> rows > 0)
                .map(rows -> "A listener doesn't catch TOO_LARGE, and may keep the old values of rows: " + rows);
    }

    /** Call it on the loop whenever there may be news. */
    @Override
    public void run() {
        Serving serving = follower.serving();
        due = true;
        if (running || serving == null) {
            return;
        }
        due = false;
        running = true;
        // Not a job of the activity, since closing the files must not wait for the application.
        activity.when(CompletableFuture.supplyAsync(() -> step(serving), thread), this::ended, failure -> {
            if (failure.code() != ErrorCode.UNAVAILABLE) {
                LOG.error("A listener of an embedded reader failed, and will be called again", failure);
            }
            activity.after(RETRY_MS, () -> ended(true));
        });
    }

    private void ended(boolean more) {
        running = false;
        if (!mayTellErasures && !resting) {
            resting = true;
            activity.after(ERASURE_SWAPS_APART_MS, () -> {
                resting = false;
                mayTellErasures = true;
                run();
            });
        }
        if (more || due) {
            run();
        }
    }

    /** Whether there may be more to tell. */
    private boolean step(Serving serving) {
        if (told == null || !told.hasSameRowsAs(serving) || isBehindTrim(serving)) {
            tellSwap(serving);
            return true;
        }
        if (erasuresUntold && mayTellErasures) {
            tellSwap(serving);
            mayTellErasures = false;
            return true;
        }
        if (mayRetell) {
            mayRetell = false;
            List.copyOf(refused).forEach(row -> tellTooLarge(serving, row));
        }
        boolean more = false;
        for (int partition : serving.partitions()) {
            more |= tellChanges(serving, partition);
            more |= tellExpiries(serving, partition);
        }
        return more;
    }

    private boolean isBehindTrim(Serving serving) {
        return Arrays.stream(serving.partitions()).anyMatch(partition -> isBehindTrim(serving, partition));
    }

    private boolean isBehindTrim(Serving serving, int partition) {
        Expiries due = expiries.get(partition);
        return Math.min(positions[partition], due == null ? Long.MAX_VALUE : due.position())
                < serving.held(partition).layers().stream().state().trim();
    }

    private void tellSwap(Serving serving) {
        Map<Integer, Expiries> unexpired = new HashMap<>();
        long ttlMs = serving.view().dataset().getSpec().getTtlMs();
        long[] now = new long[serving.view().partitions()];
        for (int partition : serving.partitions()) {
            if (ttlMs > 0) {
                unexpired.put(partition, serving.read(partition, layers -> pastExpired(serving, layers, ttlMs)));
            }
            now[partition] = announce(serving, partition, 0);
        }
        listener.onSwap(serving.version());
        refused.clear();
        positions = now;
        expiries = unexpired;
        told = serving;
        erasuresUntold = false;
    }

    private static Expiries pastExpired(Serving serving, Layers layers, long ttlMs) {
        Expiries expiries = new Expiries(layers.lowestCut(), ttlMs);
        if (layers.beneath().checkpoint() != null) {
            expiries.addCheckpoint(layers, new RowReader(layers, serving.view().codec(), ColdPagePolicy.MAP));
        }
        while (!expiries.peek(layers.stream()).isEmpty()) {
            expiries.drop();
        }
        return expiries;
    }

    /** Replicas show writes late, and a listener that reads a key it was told of must not get the value before. */
    private static long announce(Serving serving, int partition, long atLeast) {
        long position = Math.max(
                atLeast, serving.held(partition).layers().stream().state().position());
        serving.announced().accumulateAndGet(partition, position, Math::max);
        return position;
    }

    private boolean tellChanges(Serving serving, int partition) {
        StreamChunk chunk =
                serving.read(partition, layers -> layers.stream().readChunk(positions[partition], CHUNK_BYTES));
        if (chunk == null) {
            return false;
        }
        if (isBehindTrim(serving, partition)) {
            return true;
        }
        tellKeys(serving, partition, Lists.transform(chunk.entries(WRITES), StreamEntry::key));
        if (chunk.entries(Set.of(Kind.ERASURE)).stream().anyMatch(StreamErasures::erases)) {
            erasuresUntold = true;
        }
        positions[partition] = chunk.to();
        return true;
    }

    private boolean tellExpiries(Serving serving, int partition) {
        Expiries due = expiries.get(partition);
        if (due == null) {
            return false;
        }
        List<byte[]> keys = serving.read(partition, layers -> due.peek(layers.stream()));
        if (keys.isEmpty()) {
            return false;
        }
        tellKeys(serving, partition, keys);
        due.drop();
        return true;
    }

    private void tellKeys(Serving serving, int partition, List<byte[]> keys) {
        Dataset dataset = serving.view().dataset();
        RowReader reader =
                new RowReader(serving.held(partition).layers(), serving.view().codec(), ColdPagePolicy.MAP);
        Set<ByteBuffer> seen = new HashSet<>();
        List<Row> rows = new ArrayList<>();
        long bytes = 0;
        long shownAt = 0;
        KeyShare share = serving.share(partition);
        for (byte[] key : keys) {
            if (!share.has(key) || !seen.add(ByteBuffer.wrap(key))) {
                continue;
            }
            RowReader.Resolved row = serving.read(partition, _ -> read(reader, key));
            if (row == null) {
                tellTooLarge(serving, new Oversized(partition, ByteString.copyFrom(key)));
            } else {
                if (!refused.isEmpty()) {
                    refused.remove(new Oversized(partition, ByteString.copyFrom(key)));
                }
                byte[] value = row.value();
                rows.add(new Row(dataset, key, value));
                bytes += value == null ? 0 : value.length;
                shownAt = Math.max(shownAt, row.position());
            }
            if (bytes >= CALL_BYTES) {
                tell(serving, partition, shownAt, rows);
                bytes = 0;
            }
        }
        tell(serving, partition, shownAt, rows);
    }

    /** Null for a row that no read can return. */
    private static RowReader.@Nullable Resolved read(RowReader reader, byte[] key) {
        try {
            return reader.read(key);
        } catch (TarnException e) {
            if (e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            return null;
        }
    }

    /** Alone, so that a listener which doesn't expect such a row still gets all others while this call is repeated. */
    private void tellTooLarge(Serving serving, Oversized row) {
        announce(serving, row.partition(), 0);
        try {
            listener.onChanges(
                    List.of(Row.tooLarge(serving.view().dataset(), row.key().toByteArray())));
            refused.remove(row);
        } catch (RuntimeException e) {
            if (Throwables.getCausalChain(e).stream()
                    .noneMatch(
                            cause -> cause instanceof TarnException refusal && refusal.code() == ErrorCode.TOO_LARGE)) {
                throw e;
            }
            if (refused.add(row)) {
                LOG.error("A listener failed at a row that is too large, and will be called with it again", e);
            }
        }
    }

    private void tell(Serving serving, int partition, long shownAt, List<Row> rows) {
        if (!rows.isEmpty()) {
            announce(serving, partition, shownAt);
            listener.onChanges(List.copyOf(rows));
            rows.clear();
        }
    }
}
