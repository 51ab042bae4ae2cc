package dev.tarn.server.replication;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.log.span.SpanParts;
import dev.tarn.proto.CarriedId;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LaterRecord;
import dev.tarn.proto.Marks;
import dev.tarn.proto.Repeat;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Crc;
import dev.tarn.protocol.control.Generations;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.count.WatchedKeys;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.delta.WriteEncoder;
import dev.tarn.server.layer.CheckpointRows;
import dev.tarn.server.replica.DatasetWrites;
import dev.tarn.server.rows.LayerComparison;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.erasure.ErasedWrites;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.ids.RecentIds;
import dev.tarn.store.ids.StoredId;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one way by which a stream store's position moves. A chunk is stored, folded into each version's deltas, and only
 * then shown, so a reader that sees a position finds all of that in place. Whatever doesn't continue the position is
 * ignored, so a job left over from an earlier source is harmless.
 *
 * <p>The synchronized methods block; the others run on the loop.
 */
public final class StreamWriter {
    /** By about this much a put's or a delete's entry is larger than its record. */
    private static final int ENTRY_GROWTH_BYTES = 24;

    private static final int STEPS_TO_ATTACH = 4;

    private final StreamStore store;
    private final Supplier<Dataset> dataset;
    private final int chunkBytes;
    private final RecentIds ids;
    private final MarkKeeper marks;
    private final WatchedKeys watched;
    private final List<DeltaStore> deltas = new ArrayList<>();
    private final List<Long> holds = new ArrayList<>();
    private volatile long limit = Long.MAX_VALUE;
    private volatile KeyShare kept = KeyShare.ALL;
    private @Nullable ByteString onlyKey;
    /** Stored, but its fold has failed, as on a full disk. Nothing else is taken until it has been shown. */
    private @Nullable StreamChunk unshown;

    private Run lastRun = Run.NONE;
    /** The position up to which this writer has seen that run go on. */
    private long runEnd = -1;

    /** Updates that all name one schema, from an offset on. A set takes the place only of one in the same run. */
    private record Run(int schemaId, long start) {
        static final Run NONE = new Run(0, 0);
    }

    /** Why a write ended before its input did. */
    enum Obstacle {
        NONE,
        HELD,
        UNKNOWN_MARKS,
        UNKNOWN_SCHEMA
    }

    /** {@code skipped} says, for each malformed record, which and why. */
    record Written(Obstacle obstacle, List<String> skipped, List<StreamChunk> chunks) {}

    /** @param chunkBytes a chunk that is made from the log ends with the record that passes this */
    public StreamWriter(StreamStore store, Supplier<Dataset> dataset, int chunkBytes) {
        this.store = store;
        this.dataset = dataset;
        this.chunkBytes = chunkBytes;
        ids = new RecentIds(store);
        marks = new MarkKeeper(store);
        watched = new WatchedKeys(store.state().position());
    }

    public WatchedKeys watched() {
        return watched;
    }

    /** Keeps the store from passing a position until that is released. */
    public void hold(long position) {
        holds.add(position);
        limit = Collections.min(holds);
    }

    public void release(long position) {
        holds.remove(Long.valueOf(position));
        limit = holds.isEmpty() ? Long.MAX_VALUE : Collections.min(holds);
    }

    /** From now on it passes over the log's writes of other keys. */
    public void keepOnly(KeyShare share) {
        kept = share;
    }

    /** For a {@link ScratchReplica}. */
    synchronized void keepOnly(ByteString key) {
        onlyKey = key;
    }

    private boolean keeps(ByteString key) {
        return onlyKey != null ? onlyKey.equals(key) : kept.isAll() || kept.has(key.toByteArray());
    }

    public boolean keeps(KeyShare share) {
        return share.placement().doublings() >= kept.placement().doublings();
    }

    public void requireKept(KeyShare share) {
        if (!keeps(share)) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "The dataset has grown, and the partition has given up some of those keys");
        }
    }

    public boolean holding() {
        return !holds.isEmpty();
    }

    boolean isPausedAtHold() {
        return store.state().position() >= limit;
    }

    public long memoryBytes() {
        return ids.memoryBytes();
    }

    /** Keeps the deltas up to date from now on. False if they are further behind than the stream may wait for. */
    public synchronized boolean attach(DeltaStore derived) {
        for (int step = 0; step < STEPS_TO_ATTACH; step++) {
            derived.catchUp(dataset.get());
            if (derived.isCloseBehind()) {
                deltas.add(derived);
                return true;
            }
        }
        return false;
    }

    /** A read that has already taken the deltas fails, since it could see a later position without its fold. */
    public synchronized void detach(DeltaStore derived) {
        derived.store().retire();
        deltas.remove(derived);
    }

    /** The state, with nothing stored beyond it. */
    public synchronized StreamState settledState() {
        show();
        return store.state();
    }

    /** The rows of a version as they are now. */
    public synchronized RowCursor snapshot(Layers version) {
        show();
        return new RowCursor(version, DatasetCodec.of(dataset.get()));
    }

    /** The same as they would be if these records came next. Nothing is stored. */
    public synchronized RowCursor snapshot(
            Layers version, KeyShare share, List<LaterRecord> later, RecordScreen screen) {
        requireKept(share);
        RowCursor rows = snapshot(version);
        try {
            Draft draft = new Draft(new WriteEncoder(screen.dataset()), screen, 0);
            long offset = rows.position();
            for (LaterRecord record : later) {
                LogRecord logged = new LogRecord(
                        offset++,
                        record.getEpoch(),
                        record.getAppendTimeMs(),
                        record.getValue().toByteArray());
                draft.add(check(logged, screen, true, new ArrayList<>()).orElseThrow(), logged);
            }
            draft.finish().ifPresent(chunk -> rows.continueWith(chunk, screen.dataset()));
            return rows.limitTo(share);
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
    }

    /** The same for a checkpoint of that version. */
    public synchronized CheckpointRows checkpoint(Layers version, long pushId, long cut, Sizes sizes) {
        show();
        return new CheckpointRows(version, dataset.get(), pushId, cut, sizes);
    }

    /** The same for a version with and without a new layer. */
    public synchronized LayerComparison compare(Layers version, Layers relaid, KeyShare share, Sizes sizes) {
        show();
        return new LayerComparison(version, relaid, DatasetCodec.of(dataset.get()), share, sizes.bulkChunk());
    }

    /** The feeds' marks below an offset. Empty if the store can't tell. */
    public synchronized Optional<Marks> marksBelow(long offset, int partition) {
        StreamState state = settledState();
        return offset > state.position() || offset < state.trim()
                ? Optional.empty()
                : marks.below(offset, dataset.get(), partition).map(table -> table.toMarks(offset));
    }

    /** The position of the write that one with this id would repeat now, or -1. */
    synchronized long lastCopy(ByteString key, ByteString id) {
        return ids.lastCopy(key, id, store.state().clock());
    }

    void useNote(Marks note) {
        marks.useNote(note);
    }

    public synchronized void trim(long mark) {
        store.trim(mark);
    }

    /** False if the chunk would pass a held position. Throws CONFLICT if it continues another history. */
    synchronized boolean write(StreamChunk chunk) {
        show();
        if (chunk.to() > limit) {
            return false;
        }
        apply(chunk);
        return true;
    }

    /** Turns as many of the records as it can into chunks, and applies those. */
    Written write(List<LogRecord> records, RecordScreen screen, boolean schemasCurrent) {
        return write(records, screen, schemasCurrent, null);
    }

    /** @param counter is shown each write of this replica's keys */
    synchronized Written write(
            List<LogRecord> records, RecordScreen screen, boolean schemasCurrent, @Nullable DatasetWrites counter) {
        show();
        List<String> skipped = new ArrayList<>();
        WriteEncoder encoder = new WriteEncoder(screen.dataset());
        long bytesLeft = records.stream()
                .mapToLong(record -> record.value().length + ENTRY_GROWTH_BYTES)
                .sum();
        Draft draft = new Draft(encoder, screen, bytesLeft);
        List<StreamChunk> chunks = new ArrayList<>();
        Obstacle obstacle = Obstacle.NONE;
        for (LogRecord logged : records) {
            bytesLeft -= logged.value().length + ENTRY_GROWTH_BYTES;
            if (logged.offset() < store.state().position()) {
                continue;
            }
            Optional<StreamRecord> record = logged.offset() < limit
                            && Generations.of(logged.offset())
                                    <= screen.dataset().getGenerationsCount()
                    ? check(logged, screen, schemasCurrent, skipped)
                    : Optional.empty();
            if (record.isEmpty()) {
                obstacle = logged.offset() < limit ? Obstacle.UNKNOWN_SCHEMA : Obstacle.HELD;
                break;
            }
            if (!draft.judge.canJudge(record.get())) {
                obstacle = Obstacle.UNKNOWN_MARKS;
                break;
            }
            draft.add(record.get(), logged);
            if (counter != null && isWrite(record.get()) && keeps(record.get().getKey())) {
                counter.record(record.get().getKey(), logged.offset());
            }
            // Carried ids are looked up only in the store.
            if (draft.chunk.size() >= chunkBytes || record.get().getCarriedIdsCount() > 0) {
                draft.apply(chunks);
                draft = new Draft(encoder, screen, bytesLeft);
            }
        }
        draft.apply(chunks);
        return new Written(obstacle, skipped, chunks);
    }

    /** Once no job runs any more. */
    public synchronized void close() {
        ids.close();
    }

    private static boolean isWrite(StreamRecord record) {
        return !record.hasHeartbeat()
                && !record.hasErased()
                && record.getChangeCase() != StreamRecord.ChangeCase.CHANGE_NOT_SET;
    }

    private static Optional<StreamRecord> check(
            LogRecord logged, RecordScreen screen, boolean schemasCurrent, List<String> skipped) {
        // Outside the try, since a put that lacks its dictionary is a saved write.
        SpanParts.Written written = logged.restore();
        try {
            return screen.check(written.record(), written.unpackedPut(), schemasCurrent);
        } catch (TarnException unsound) {
            skipped.add("offset " + logged.offset() + ": " + unsound.getMessage());
            return Optional.of(RecordScreen.skipped(logged.value()));
        }
    }

    private void apply(StreamChunk chunk) {
        if (store.store(chunk)) {
            unshown = chunk;
            show();
            ids.expire();
        }
    }

    private void show() {
        StreamChunk chunk = unshown;
        if (chunk != null) {
            deltas.forEach(derived -> derived.fold(chunk, dataset.get()));
            watched.add(chunk);
            store.show();
            unshown = null;
        }
    }

    /** Two logs that have parted differ in this for every later record, since it covers the append time. */
    static int fingerprint(LogRecord record) {
        int checksum = Crc.of(record.value(), 0, record.value().length);
        return (31 * checksum + Long.hashCode(record.appendTimeMs())) << 1 | 1;
    }

    private final class Draft {
        final StreamChunkBuilder chunk = new StreamChunkBuilder(store.state());
        private final WriteEncoder encoder;
        private final ErasedWrites erased = new ErasedWrites(
                new StreamErasures(store, KeyPlacement.of(dataset.get().getSpec())), chunk);
        /** The last record in this chunk with each key and id. */
        private final Map<Map.Entry<ByteString, ByteString>, LogRecord> withIds = new HashMap<>();

        private @Nullable LogRecord last;
        private LogClock clock = store.state().clock();
        private Run run;
        private final MarkKeeper.Judge judge;

        Draft(WriteEncoder encoder, RecordScreen screen, long expectedBytes) {
            judge = marks.judge(chunk, screen);
            this.encoder = encoder;
            StreamState start = store.state();
            if (start.epoch() == StreamState.NO_EPOCH && dataset.get().getSpec().getTtlMs() > 0) {
                clock = clock.afterGap();
            }
            run = runEnd == start.position() ? lastRun : Run.NONE;
            chunk.expect((int) Math.min(expectedBytes, chunkBytes));
        }

        void add(StreamRecord record, LogRecord logged) {
            last = logged;
            clock = clock.then(logged.offset(), logged.appendTimeMs(), record, logged.epoch());
            chunk.addFingerprint(logged.offset(), fingerprint(logged));
            boolean isWrite = isWrite(record);
            // The log has the bytes even of a write that doesn't count.
            boolean isErased = isWrite && erased.keepsOut(record.getKey(), logged.offset());
            if (record.getCarriedIdsCount() > 0) {
                carry(record.getCarriedIdsList(), logged.offset());
            }
            if (!judge.admit(record, logged.offset())) {
                return;
            }
            int schemaId = StreamRecords.fields(record).getSchemaId();
            if (schemaId != 0 && (schemaId != run.schemaId() || encoder.needsEarlierSets(record))) {
                run = new Run(schemaId, logged.offset());
            }
            if (record.hasErased()) {
                record.getErased()
                        .getPrintsList()
                        .forEach(print -> erased.erase(print, logged.offset(), dataset.get()));
            } else if (isWrite
                    && keeps(record.getKey())
                    && !isErased
                    && AppendWindows.admit(record, logged.appendTimeMs())) {
                Repeat repeat = record.getIdBytes().isEmpty() ? null : addId(record, logged);
                List<Long> lost = judge.lostCopies(record);
                if (!lost.isEmpty()) {
                    repeat = (repeat == null ? Repeat.newBuilder().setPrevious(-1) : repeat.toBuilder())
                            .addAllMarkOrigins(lost)
                            .build();
                }
                encoder.add(chunk, record, logged.offset(), clock, run.start(), repeat);
            }
        }

        private void carry(List<CarriedId> all, long offset) {
            List<CarriedId> own = all.stream()
                    .filter(id -> !erased.keepsOut(id.getKey(), offset) && keeps(id.getKey()))
                    .toList();
            StoredId.addCarried(chunk, own, offset, clock.latestMs());
        }

        /** Null unless it is a repeat, which still starts the id's window anew. */
        private @Nullable Repeat addId(StreamRecord record, LogRecord logged) {
            ByteString key = record.getKey();
            ByteString id = StreamRecords.identity(record);
            LogRecord earlier = withIds.put(Map.entry(key, id), logged);
            chunk.add(key, logged.offset(), Kind.ID, StoredWrites.numbered(clock.latestMs(), id));
            long previous = earlier == null
                    ? ids.lastCopy(key, id, clock)
                    : RecentIds.isInWindow(earlier.offset(), earlier.appendTimeMs(), clock) ? earlier.offset() : -1;
            List<Long> origins = ids.carriedCopies(key, id, clock);
            if (!origins.isEmpty()) {
                carry(
                        Lists.transform(
                                origins,
                                origin -> CarriedId.newBuilder()
                                        .setKey(key)
                                        .setId(id)
                                        .setOrigin(origin)
                                        .build()),
                        logged.offset());
            }
            return previous < 0 && origins.isEmpty()
                    ? null
                    : Repeat.newBuilder()
                            .setPrevious(previous)
                            .setId(id)
                            .addAllIdOrigins(origins)
                            .build();
        }

        Optional<StreamChunk> finish() {
            return Optional.ofNullable(last).map(end -> chunk.finish(end.offset() + 1, end.epoch(), clock));
        }

        void apply(List<StreamChunk> applied) {
            finish().ifPresent(whole -> {
                StreamWriter.this.apply(whole);
                applied.add(whole);
                lastRun = run;
                runEnd = whole.to();
                judge.stored(whole.to());
            });
        }
    }
}
