package dev.tarn.push.write;

import static dev.tarn.client.TarnClient.await;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.StreamRecords;
import java.util.List;
import java.util.function.BiPredicate;

/** Reads a stretch of one partition of a dataset's stream log. It blocks, and needs the read right. */
public final class StreamScan {
    private static final long LOG_TIMEOUT_S = 60;

    private StreamScan() {}

    /** The reader returns whether it wants more. */
    public static void read(
            TarnClient client,
            Dataset dataset,
            int partition,
            long from,
            long to,
            BiPredicate<StreamRecord, LogRecord> reader) {
        try (Log.Cursor cursor = client.log().open(Topic.stream(dataset), partition, from, LogRecord.NO_EPOCH)) {
            for (long next = from; next < to; ) {
                List<LogRecord> records = await(cursor.next().completeOnTimeout(List.of(), LOG_TIMEOUT_S, SECONDS));
                if (records.isEmpty()) {
                    throw new TarnException(ErrorCode.UNAVAILABLE, "The log doesn't answer");
                }
                for (LogRecord logged : records) {
                    if (logged.offset() >= to || !reader.test(parse(logged), logged)) {
                        return;
                    }
                    next = logged.offset() + 1;
                }
            }
        }
    }

    private static StreamRecord parse(LogRecord logged) {
        try {
            return StreamRecord.parseFrom(logged.value());
        } catch (InvalidProtocolBufferException malformed) {
            // The servers skip it too.
            return StreamRecords.HEARTBEAT;
        }
    }
}
