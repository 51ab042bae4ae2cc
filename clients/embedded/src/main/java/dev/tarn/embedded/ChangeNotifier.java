package dev.tarn.embedded;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.tarn.proto.ChangeCursor;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.HeldRows;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.RowChanges;
import dev.tarn.protocol.control.States;
import dev.tarn.server.rows.ChangedKeys;
import dev.tarn.server.rows.Proposals;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.work.Activity;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells one listener of swaps and changes. It takes the {@link ChangedKeys} of the reader's own stores from cursors of its own, so a slow
 * listener holds up nothing and needs no queue. Where those can't tell what has changed, or keep failing to, the listener is told of a
 * swap. Any failure that lasts is among the reader's troubles.
 *
 * <p>The loop starts one job at a time, and the jobs own the cursors.
 */
final class ChangeNotifier implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeNotifier.class);
    private static final int STEP_KEYS = 10_000;
    private static final int CHUNK_BYTES = 256 << 10;

    /** A small update can belong to a large row. */
    private static final int CALL_BYTES = 4 << 20;

    private static final long RETRY_MS = 1_000;

    /** Fewer failures in a row are usual, as when a step meets a swap or a compaction. */
    private static final int MOST_FAILURES = 5;

    /** A listener scans all rows at a swap, and erasures may come all day. */
    private static final long ERASURE_SWAPS_APART_MS = 60_000;

    private final Follower follower;
    private final ReadRight right;
    private final ChangeListener listener;
    private final Activity activity;
    private final Executor thread;

    private boolean running;
    private boolean due;

    /** Of steps in a row, and the last one's cause. */
    private int failures;

    private String lastFailure = "";

    /** How often in a row the keys of a partition, by its number, couldn't be read. */
    private final Multiset<Integer> unread = HashMultiset.create();

    /** Only an erased key's hash is known, so an erasure is told as a swap. */
    private volatile boolean erasuresUntold;

    private volatile boolean mayTellErasures = true;
    private boolean resting;

    /** Null until a swap has been told. */
    private @Nullable Serving told;

    /** By partition. */
    private ChangeCursor[] cursors = {};

    /** Those whose keys some partition has yet to tell. */
    private List<Long> patches = List.of();

    /** The rows that are too large, and whose calls have failed, so that the listener may keep their old values. */
    private final Set<Oversized> refused = ConcurrentHashMap.newKeySet();

    private volatile boolean mayRetell;

    private record Oversized(int partition, ByteString key) {}

    ChangeNotifier(Follower follower, ReadRight right, ChangeListener listener, Activity activity, Executor thread) {
        this.follower = follower;
        this.right = right;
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
        if (failures >= MOST_FAILURES) {
            return Optional.of("A listener is behind, and may have old rows: " + lastFailure);
        }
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
        activity.when(CompletableFuture.supplyAsync(() -> step(serving), thread), this::stepped, failure -> {
            failures++;
            lastFailure = String.valueOf(failure.getMessage());
            if (failure.code() != ErrorCode.UNAVAILABLE && !right.isDenied()) {
                LOG.error("A listener of an embedded reader failed, and will be called again", failure);
            }
            activity.after(RETRY_MS, () -> ended(true));
        });
    }

    private void stepped(boolean more) {
        failures = 0;
        ended(more);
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
        right.require();
        if (!moveTo(serving)) {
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
            if (!tellChanges(serving, partition)) {
                tellSwap(serving);
                return true;
            }
            more |= !cursors[partition].getCaughtUp();
        }
        if (!more && !patches.isEmpty()) {
            patches = List.of();
            Arrays.setAll(
                    cursors,
                    partition ->
                            cursors[partition].toBuilder().clearLayersDone().build());
        }
        return more;
    }

    /** Notes the patches whose keys have changed. False if any row may have. */
    private boolean moveTo(Serving serving) {
        Optional<HeldRows> rows = serving.rows();
        if (told == null || !told.hasSameFilesAs(serving)) {
            return false;
        }
        // A reader that has yet to serve the next version may still hold this one when that is no longer kept.
        if (rows.isEmpty()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The reader's version is no longer kept");
        }
        Dataset dataset = serving.view().dataset();
        // A listener may have read any version since, a canary too.
        long number = told.version();
        int schemaId = serving.view().codec().schemas().currentId();
        Optional<List<Long>> changed = told.rows()
                .flatMap(before -> RowChanges.since(
                        ClusterState.getDefaultInstance(), dataset, number, before, serving.version(), schemaId));
        if (changed.isEmpty()) {
            return false;
        }
        Version version = States.version(dataset, serving.version()).orElseThrow();
        List<Long> holders = Stream.concat(patches.stream(), changed.get().stream())
                .flatMap(patch -> RowChanges.holder(dataset, version, patch).stream())
                .toList();
        if (holders.size() < patches.size() + changed.get().size()) {
            return false;
        }
        patches = holders;
        told = serving;
        return true;
    }

    private void tellSwap(Serving serving) {
        ChangeCursor[] now = new ChangeCursor[serving.view().partitions()];
        Arrays.fill(now, ChangeCursor.getDefaultInstance());
        for (int partition : serving.partitions()) {
            now[partition] = serving.changedKeys(partition).fromNow();
            announce(serving, partition, 0);
        }
        // A call that throws may have dropped the listener's rows, so it is made again even after a rollback.
        told = null;
        listener.onSwap(serving.version());
        refused.clear();
        unread.clear();
        cursors = now;
        patches = List.of();
        told = serving;
        erasuresUntold = false;
    }

    /** Replicas show writes late, and a listener that reads a key it was told of must not get the value before. */
    private static long announce(Serving serving, int partition, long atLeast) {
        long position = Math.max(
                atLeast, serving.held(partition).layers().stream().state().position());
        serving.announced().accumulateAndGet(partition, position, Math::max);
        return position;
    }

    /** False if it can't tell what has changed. */
    private boolean tellChanges(Serving serving, int partition) {
        ChangeCursor from = cursors[partition];
        if (from.getCaughtUp()
                && from.getLayersDone() == patches.size()
                && from.getPosition()
                        == serving.held(partition).layers().stream().state().position()) {
            return true;
        }
        ChangedKeys changed = serving.changedKeys(partition);
        Keys keys = new Keys();
        Optional<ChangeCursor> next;
        try {
            next = serving.read(partition, _ -> changed.step(from, patches, keys));
            unread.setCount(partition, 0);
        } catch (RuntimeException e) {
            unread.add(partition);
            if (unread.count(partition) < MOST_FAILURES) {
                throw e;
            }
            return false;
        }
        if (next.isPresent()) {
            tellKeys(serving, partition, keys.found);
            changed.requireUnchanged();
            cursors[partition] = next.get();
        }
        return next.isPresent();
    }

    private final class Keys extends Proposals {
        final List<byte[]> found = new ArrayList<>();

        Keys() {
            super(CHUNK_BYTES);
        }

        @Override
        protected void take(byte[] key) {
            found.add(key);
        }

        @Override
        protected boolean addErasure(KeyPrint print, long offset) {
            erasuresUntold = true;
            return true;
        }

        @Override
        protected boolean isFull() {
            return found.size() >= STEP_KEYS;
        }
    }

    private void tellKeys(Serving serving, int partition, List<byte[]> keys) {
        Dataset dataset = serving.view().dataset();
        RowReader reader =
                new RowReader(serving.held(partition).layers(), serving.view().codec(), ColdPagePolicy.MAP);
        List<Row> rows = new ArrayList<>();
        long bytes = 0;
        long shownAt = 0;
        KeyShare share = serving.share(partition);
        for (byte[] key : keys) {
            if (!share.has(key)) {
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
