package dev.tarn.broker.copy;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** One file of a Kafka log, whose first record has the offset {@code base}, and its two indexes. */
public record KafkaSegment(Path file, long base) {
    /** An offset less the base, and the position of the batch that ends there. */
    static final int OFFSET_ENTRY_BYTES = 8;
    /** The latest time so far, and the relative offset that ends the first batch with that time. */
    static final int TIME_ENTRY_BYTES = 12;

    public static KafkaSegment in(Path dir, long base) {
        return new KafkaSegment(LogFileUtils.logFile(dir.toFile(), base).toPath(), base);
    }

    /** In order. Empty if the folder is missing. */
    public static List<KafkaSegment> list(Path dir) throws IOException {
        return list(dir, LogFileUtils.LOG_FILE_SUFFIX);
    }

    /** The files that are named by an offset and the suffix. */
    public static List<KafkaSegment> list(Path dir, String suffix) throws IOException {
        try (Stream<Path> files = Files.notExists(dir) ? Stream.empty() : Files.list(dir)) {
            return files.filter(file -> file.getFileName().toString().matches("0\\d{19}.*"))
                    .filter(file -> file.toString().endsWith(suffix))
                    .map(file -> new KafkaSegment(
                            file, Long.parseLong(file.getFileName().toString().substring(0, 20))))
                    .sorted(Comparator.comparingLong(KafkaSegment::base))
                    .toList();
        }
    }

    /** Whether Kafka knows of each segment in the log's folder. */
    public static boolean areAllOpen(UnifiedLog log) {
        try {
            return Lists.transform(list(log.dir().toPath()), KafkaSegment::base)
                    .equals(Lists.transform(log.logSegments(), LogSegment::baseOffset));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public Path dir() {
        return Objects.requireNonNull(file.getParent());
    }

    Path offsetIndex() {
        return LogFileUtils.offsetIndexFile(dir().toFile(), base).toPath();
    }

    Path timeIndex() {
        return LogFileUtils.timeIndexFile(dir().toFile(), base).toPath();
    }

    /** Kafka makes them again when it next opens the log. */
    void deleteIndexes() throws IOException {
        Files.deleteIfExists(offsetIndex());
        Files.deleteIfExists(timeIndex());
    }

    void truncate(long size) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.truncate(size).force(true);
        }
    }

    void delete() throws IOException {
        deleteIndexes();
        Files.delete(file);
    }

    public BatchReader read() throws IOException {
        return new BatchReader(this, 0, base, 0);
    }

    /** How many follow the last good batch. */
    public long unreadableBytes() throws IOException {
        try (BatchReader reader = read().skipRest()) {
            return Files.size(file) - reader.position();
        }
    }

    /** Starts shortly before the offset if the index is right, and otherwise at the beginning. */
    BatchReader readNear(long offset) throws IOException {
        ByteBuffer index = contents(offsetIndex());
        for (int at = index.limit() - OFFSET_ENTRY_BYTES; at >= 0; at -= OFFSET_ENTRY_BYTES) {
            long last = base + index.getInt(at);
            int position = index.getInt(at + Integer.BYTES);
            if (position > 0 && last <= offset) {
                try (BatchReader probe = new BatchReader(this, position, BatchReader.ANY_OFFSET, 0)) {
                    RecordBatch batch = probe.next();
                    return batch != null && batch.lastOffset() == last
                            ? new BatchReader(this, position, batch.baseOffset(), 0)
                            : read();
                }
            }
        }
        return read();
    }

    /** The batch that holds the offset, or null if it can't be read. */
    @Nullable
    RecordBatch batchAt(long offset) throws IOException {
        try (BatchReader reader = readNear(offset)) {
            RecordBatch batch = reader.next();
            while (batch != null && batch.lastOffset() < offset) {
                batch = reader.next();
            }
            return batch;
        }
    }

    /** Empty if the file is missing. */
    static ByteBuffer contents(Path index) throws IOException {
        return contents(index, Integer.MAX_VALUE);
    }

    /** An index that is still written to is mostly zeros. */
    static ByteBuffer contents(Path index, int mostBytes) throws IOException {
        try (InputStream file = Files.newInputStream(index)) {
            return ByteBuffer.wrap(file.readNBytes(mostBytes));
        } catch (NoSuchFileException missing) {
            return ByteBuffer.allocate(0);
        }
    }
}
