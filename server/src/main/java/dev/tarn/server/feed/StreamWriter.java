package dev.tarn.server.feed;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.TarnException;
import dev.tarn.server.replica.Composed;
import dev.tarn.store.FeedChunk;
import dev.tarn.store.FeedChunkBuilder;
import dev.tarn.store.LogClock;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamEntry.Kind;
import dev.tarn.store.StreamState;
import dev.tarn.store.StreamStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The one way by which a stream store's position moves. Whatever doesn't continue that position is ignored, so a job
 * left over from an earlier source is harmless. The synchronized methods block; the others run on the loop.
 */
final class StreamWriter {
    /** The most by which a put's or a delete's entry is larger than its record. */
    private static final int ENTRY_GROWTH_BYTES = 16;

    private final StreamStore store;
    private final List<Long> holds = new ArrayList<>();
    private volatile long limit = Long.MAX_VALUE;

    /** Why a write ended before its input did. */
    enum Obstacle {
        NONE,
        HELD,
        UNKNOWN_SCHEMA,
        /** An update needs the key's earlier writes, and a compacted copy that was cut short may lack them. */
        INCOMPLETE
    }

    /** {@code skipped} says, for each record that was skipped, which and why. */
    record Written(Obstacle obstacle, List<String> skipped) {}

    StreamWriter(StreamStore store) {
        this.store = store;
    }

    /** Keeps the store from passing a position until that is released. */
    void hold(long position) {
        holds.add(position);
        limit = Collections.min(holds);
    }

    void release(long position) {
        holds.remove(Long.valueOf(position));
        limit = holds.isEmpty() ? Long.MAX_VALUE : Collections.min(holds);
    }

    boolean holding() {
        return !holds.isEmpty();
    }

    boolean standing() {
        return store.state().position() >= limit;
    }

    /** Runs a job during which the store stands still. */
    synchronized void frozen(Runnable job) {
        job.run();
    }

    synchronized void trim(long mark) {
        store.trim(mark);
    }

    /** False if the chunk would pass a held position. */
    synchronized boolean write(FeedChunk chunk) {
        if (chunk.to() > limit) {
            return false;
        }
        store.apply(chunk);
        return true;
    }

    /** Turns as many of the records as it can into one chunk, and applies that. */
    synchronized Written write(List<LogRecord> records, RecordScreen screen, boolean schemasCurrent) {
        Draft draft = new Draft(store.state(), screen, schemasCurrent);
        int bytes = 0;
        for (LogRecord record : records) {
            bytes += record.value().length + ENTRY_GROWTH_BYTES;
        }
        draft.chunk.expect(bytes);
        Obstacle obstacle = Obstacle.NONE;
        for (int i = 0; i < records.size() && obstacle == Obstacle.NONE; i++) {
            LogRecord record = records.get(i);
            if (record.offset() >= draft.start.position()) {
                obstacle = record.offset() >= limit ? Obstacle.HELD : draft.add(record);
            }
        }
        draft.apply();
        return new Written(obstacle, draft.skipped);
    }

    private final class Draft {
        final StreamState start;
        final List<String> skipped = new ArrayList<>();
        private final RecordScreen screen;
        private final boolean schemasCurrent;
        private final FeedChunkBuilder chunk;
        /** Where each key's last entry starts in the chunk, for the partial updates after it. */
        private final Map<ByteString, Integer> written = new HashMap<>();

        private @Nullable LogRecord last;
        private LogClock clock;

        Draft(StreamState start, RecordScreen screen, boolean schemasCurrent) {
            this.start = start;
            this.screen = screen;
            this.schemasCurrent = schemasCurrent;
            chunk = new FeedChunkBuilder(start.position());
            clock = start.clock();
        }

        Obstacle add(LogRecord logged) {
            Optional<StreamRecord> verdict;
            try {
                verdict = screen.check(logged.value(), schemasCurrent);
            } catch (TarnException unsound) {
                skip(logged, unsound);
                verdict = Optional.of(RecordScreen.HEARTBEAT);
            }
            if (verdict.isEmpty()) {
                return Obstacle.UNKNOWN_SCHEMA;
            }
            StreamRecord record = verdict.get();
            if (record.hasSet() && logged.offset() < start.completeAt()) {
                return Obstacle.INCOMPLETE;
            }
            last = logged;
            clock = clock.then(logged.offset(), logged.appendTimeMs());
            if (!record.hasHeartbeat() && AppendWindows.admit(record, logged.appendTimeMs())) {
                addEntry(record, logged);
            }
            return Obstacle.NONE;
        }

        private void addEntry(StreamRecord record, LogRecord logged) {
            ByteString key = record.getKey();
            long ttlMs = screen.dataset().getSpec().getTtlMs();
            Kind kind = record.hasDelete() ? Kind.DELETE : record.hasPut() && ttlMs == 0 ? Kind.PUT : Kind.COMPOSED;
            ByteString value = kind == Kind.COMPOSED ? compose(record, logged, ttlMs) : record.getPut();
            int entryStart = chunk.size();
            try {
                chunk.add(key, logged.offset(), kind, value);
                if (screen.takesUpdates()) {
                    written.put(key, entryStart);
                }
            } catch (TarnException tooLarge) {
                skip(logged, tooLarge);
            }
        }

        private void skip(LogRecord logged, TarnException cause) {
            skipped.add("offset " + logged.offset() + ": " + cause.getMessage());
        }

        private ByteString compose(StreamRecord record, LogRecord logged, long ttlMs) {
            byte[] key = record.getKey().toByteArray();
            Composed composed;
            if (record.hasSet()) {
                Integer inChunk = written.get(record.getKey());
                composed = Composed.of(inChunk != null ? chunk.entryAt(inChunk) : store.get(key))
                        .update(logged.offset(), record.getSet(), clock);
            } else {
                composed = Composed.of(new StreamEntry(
                        key, logged.offset(), Kind.PUT, record.getPut().toByteArray()));
            }
            if (ttlMs > 0) {
                composed = composed.expiringAt(LongMath.saturatedAdd(logged.appendTimeMs(), ttlMs));
            }
            return UnsafeByteOperations.unsafeWrap(composed.toBytes());
        }

        void apply() {
            if (last != null) {
                store.apply(chunk.finish(last.offset() + 1, last.epoch(), clock));
            }
        }
    }
}
