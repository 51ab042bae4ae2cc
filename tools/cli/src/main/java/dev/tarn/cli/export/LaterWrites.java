package dev.tarn.cli.export;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LaterRecord;
import dev.tarn.proto.RowPage;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.LogRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the log has saved in a partition since it lost records, which a halted replica lacks. That is only the writes of
 * the few seconds before the halt was known.
 */
final class LaterWrites {
    /** They go to the replica in one request. */
    private static final int MOST_BYTES = Limits.REQUEST_BYTES - (1 << 20);

    private static final int RECORD_OVERHEAD_BYTES = 8;

    private LaterWrites() {}

    /** @param held where the halted replica stands */
    static List<LaterRecord> read(Log log, Dataset dataset, int partition, RowPage held, long end) {
        if (held.getSchemas() < dataset.getSchemasCount()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The halted replica doesn't know the newest schema");
        }
        LogRange stream = new LogRange(log, Topic.stream(dataset.getId()), partition);
        long highestMs = held.hasHighestMs() ? held.getHighestMs() : Long.MAX_VALUE;
        long from = stream.first(
                record -> record.followsLoss(held.getEpoch(), highestMs),
                dataset.getTrim(partition),
                Math.min(held.getPosition(), end));
        List<LaterRecord> records = new ArrayList<>();
        AtomicLong bytes = new AtomicLong();
        stream.read(from, end, logged -> {
            LaterRecord record = LaterRecord.newBuilder()
                    .setValue(unsafeWrap(logged.asWritten()))
                    .setAppendTimeMs(logged.appendTimeMs())
                    .setEpoch(logged.epoch())
                    .build();
            Limits.check(
                    "The size in bytes of a partition's writes since the loss",
                    bytes.addAndGet(record.getSerializedSize() + RECORD_OVERHEAD_BYTES),
                    MOST_BYTES);
            records.add(record);
        });
        return records;
    }
}
