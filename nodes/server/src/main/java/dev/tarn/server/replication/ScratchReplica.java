package dev.tarn.server.replication;

import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyOrigin;
import dev.tarn.proto.Marks;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.Effect;
import dev.tarn.server.delta.KeyReplay;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A replica of one key, which `tarn explain` builds from the log to learn what became of each write. It runs the code of a
 * real replica, whose own store no longer has the writes that were replaced or kept out. It blocks.
 */
public final class ScratchReplica implements AutoCloseable {
    /** A write with its effect, and whether the earlier writes had expired when it came. */
    public record Judged(StreamRecord write, long offset, long savedMs, boolean expiredBefore, Effect effect) {}

    private final ByteString key;
    private final DatasetCodec codec;
    private final RecordScreen screen;
    private final StreamStore store;
    private final StreamWriter writer;
    private final KeyReplay replay;
    private final List<LogRecord> unwritten = new ArrayList<>();
    private long unwrittenBytes;

    /**
     * It takes the stream partition's records from the dataset's trim mark on.
     *
     * @param directory is deleted at the end
     * @param note of the feeds' marks below the trim mark
     */
    public ScratchReplica(
            Path directory,
            Dataset dataset,
            int partition,
            Marks note,
            ByteString key,
            Beneath layer,
            KeyOrigin origin) {
        this.key = key;
        codec = DatasetCodec.of(dataset);
        screen = new RecordScreen(dataset, partition);
        store = StreamStore.open(directory, Sizes.DEFAULT.segment());
        writer = new StreamWriter(store, () -> dataset, Sizes.DEFAULT.liveChunk());
        writer.keepOnly(key);
        writer.useNote(note);
        writer.trim(dataset.getTrim(partition));
        replay = KeyReplay.fromCut(store, layer, origin, codec);
    }

    /** Empty unless the record is a write of the key that lies on top of the layer. */
    public Optional<Judged> add(StreamRecord parsed, LogRecord logged) {
        unwritten.add(logged);
        unwrittenBytes += logged.value().length;
        if (parsed.hasHeartbeat() || !parsed.getKey().equals(key) || replay.beganAfter(logged.offset())) {
            if (unwrittenBytes >= Sizes.DEFAULT.liveChunk()) {
                write();
            }
            return Optional.empty();
        }
        StreamWriter.Written written = write();
        for (StreamChunk chunk : written.chunks()) {
            for (StreamEntry entry : chunk.entries(StoredWrites.WRITES)) {
                if (entry.offset() == logged.offset()) {
                    KeyReplay.Step step = replay.apply(entry, chunk.end().clock(), codec);
                    return Optional.of(
                            new Judged(parsed, logged.offset(), logged.appendTimeMs(), step.expired(), step.effect()));
                }
            }
        }
        // The writer has made no entry of it, so this only names the reason.
        Effect keptOut = AppendWindows.admit(parsed, logged.appendTimeMs()) ? Effect.REPEAT : Effect.FENCED;
        return isSound(logged)
                ? Optional.of(new Judged(parsed, logged.offset(), logged.appendTimeMs(), false, keptOut))
                : Optional.empty();
    }

    /** Whether the key's writes have expired by the last record. */
    public boolean hasExpired() {
        write();
        return replay.isExpiredBy(store.state().clock());
    }

    public boolean hidesPush() {
        return replay.hidesPush();
    }

    @Override
    public void close() {
        writer.close();
        store.delete();
    }

    private StreamWriter.Written write() {
        StreamWriter.Written written = writer.write(unwritten, screen, true);
        if (written.obstacle() != StreamWriter.Obstacle.NONE) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The dataset has changed while its log was read. Try again");
        }
        unwritten.clear();
        unwrittenBytes = 0;
        return written;
    }

    private boolean isSound(LogRecord logged) {
        try {
            return screen.check(logged.asWritten(), true).isPresent();
        } catch (TarnException malformed) {
            return false;
        }
    }
}
