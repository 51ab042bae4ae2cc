package dev.tarn.broker.copy;

import java.io.IOException;
import java.util.Optional;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogSegment;

/**
 * Readies a segment that Kafka is about to truncate. Kafka finds the place by the batches' headers, and then reads those
 * before it again for its producers' sequences. At a wrong header it stops following, or cuts nothing.
 */
public final class SegmentTruncation {
    private SegmentTruncation() {}

    /**
     * Drops the bytes from the offset on if Kafka couldn't find where they begin. Nothing may be appended meanwhile.
     *
     * @param start the log's first offset that isn't trimmed
     * @return the first damage before the offset, if there is any. Then nothing has changed
     */
    public static Optional<Damage> prepare(LogSegment live, long start, long offset) throws IOException {
        KafkaSegment segment = new KafkaSegment(live.log().file().toPath(), live.baseOffset());
        try (BatchReader reader = new BatchReader(segment, 0, segment.base(), start)) {
            RecordBatch batch = reader.next();
            while (batch != null && batch.lastOffset() < offset) {
                batch = reader.next();
            }
            if (batch == null) {
                if (reader.nextOffset() < offset) {
                    return Optional.of(reader.damage());
                }
                live.log().truncateTo((int) reader.position());
            }
            return Optional.empty();
        }
    }
}
