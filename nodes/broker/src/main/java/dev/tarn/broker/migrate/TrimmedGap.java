package dev.tarn.broker.migrate;

import dev.tarn.broker.copy.BatchReader;
import dev.tarn.broker.copy.Inventory;
import dev.tarn.broker.copy.KafkaSegment;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Gets round a jump in the offsets of trimmed records. Nothing needs them, and no other copy has them to mend it with. */
public final class TrimmedGap {
    private TrimmedGap() {}

    /** If the segment has one, puts what follows the trim in a new segment, which leaves the old one wholly trimmed. */
    public static void skip(KafkaSegment segment, Inventory.Held held) throws IOException {
        long start = held.start();
        if (start <= segment.base()) {
            return;
        }
        try (BatchReader reader = new BatchReader(segment, 0, segment.base(), start)) {
            boolean jumped = false;
            while (true) {
                long position = reader.position();
                RecordBatch batch = reader.next();
                if (batch == null) {
                    jumped = true;
                    batch = reader.nextAtAnyOffset();
                }
                if (batch == null) {
                    if (reader.atEnd() && held.end() == start && reader.nextOffset() < start) {
                        split(segment, position, start);
                    }
                    return;
                }
                long base = batch.baseOffset();
                if (base <= start && start < batch.nextOffset()) {
                    if (jumped && base > segment.base() && (reader.atEnd() || reader.next() != null)) {
                        split(segment, position, base);
                    }
                    return;
                }
                if (jumped && batch.nextOffset() == start && reader.atEnd()) {
                    split(segment, reader.position(), start);
                    return;
                }
            }
        }
    }

    private static void split(KafkaSegment segment, long position, long base) throws IOException {
        // Kafka deletes a file of this name, should a crash leave it.
        Path unfinished = segment.dir().resolve("rest.deleted");
        try (InputStream rest = Files.newInputStream(segment.file())) {
            rest.skipNBytes(position);
            Files.copy(rest, unfinished, StandardCopyOption.REPLACE_EXISTING);
        }
        Utils.flushFileIfExists(unfinished);
        Utils.atomicMoveWithFallback(
                unfinished, KafkaSegment.in(segment.dir(), base).file());
    }
}
