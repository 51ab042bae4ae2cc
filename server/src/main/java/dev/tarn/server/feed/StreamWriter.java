package dev.tarn.server.feed;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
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
        private final Map<ByteString, StreamEntry> written = new HashMap<>();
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
            StreamEntry entry = entry(record, logged);
            try {
                chunk.add(entry);
                written.put(record.getKey(), entry);
            } catch (TarnException tooLarge) {
                skip(logged, tooLarge);
            }
        }

        private void skip(LogRecord logged, TarnException cause) {
            skipped.add("offset " + logged.offset() + ": " + cause.getMessage());
        }

        private StreamEntry entry(StreamRecord record, LogRecord logged) {
            byte[] key = record.getKey().toByteArray();
            long ttlMs = screen.dataset().getSpec().getTtlMs();
            Composed composed;
            if (record.hasSet()) {
                StreamEntry inChunk = written.get(record.getKey());
                composed = Composed.of(inChunk != null ? inChunk : store.get(key))
                        .update(logged.offset(), record.getSet(), clock);
            } else {
                Kind kind = record.hasPut() ? Kind.PUT : Kind.DELETE;
                StreamEntry whole = new StreamEntry(
                        key, logged.offset(), kind, record.getPut().toByteArray());
                if (kind == Kind.DELETE || ttlMs == 0) {
                    return whole;
                }
                composed = Composed.of(whole);
            }
            if (ttlMs > 0) {
                composed = composed.expiringAt(LongMath.saturatedAdd(logged.appendTimeMs(), ttlMs));
            }
            return new StreamEntry(key, logged.offset(), Kind.COMPOSED, composed.toBytes());
        }

        void apply() {
            if (last != null) {
                store.apply(chunk.finish(last.offset() + 1, last.epoch(), clock));
            }
        }
    }
}
