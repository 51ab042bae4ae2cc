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
import dev.tarn.protocol.control.States;
import dev.tarn.records.StreamRecords;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Reads a stretch of one partition of a dataset's stream log. It blocks, and needs the read right. */
public final class StreamScan {
    private static final long LOG_TIMEOUT_S = 60;
    private static final int PARTITIONS_AT_ONCE = 8;

    private StreamScan() {}

    /** Runs several at a time, and throws what the first that fails has thrown. */
    public static void forEachPartition(Dataset dataset, IntConsumer reader) {
        forEachPartition(dataset.getSpec().getPartitions(), reader);
    }

    public static void forEachPartition(int partitions, IntConsumer reader) {
        ExecutorService readers = Executors.newFixedThreadPool(PARTITIONS_AT_ONCE);
        try {
            List<CompletableFuture<Void>> reads = IntStream.range(0, partitions)
                    .mapToObj(partition -> CompletableFuture.runAsync(() -> reader.accept(partition), readers))
                    .toList();
            reads.forEach(TarnClient::await);
        } finally {
            readers.shutdownNow();
        }
    }

    /** Where the writes begin that lie on top of the served push, be they in a checkpoint by now. */
    public static long servedCut(Dataset dataset, int partition) {
        return States.pushBeneath(dataset, States.currentVersion(dataset).getPushId())
                .map(served -> served.getCut(partition))
                .orElse(0L);
    }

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
                for (LogRecord logged : next(cursor, "The log doesn't answer")) {
                    if (logged.offset() >= to || !reader.test(parse(logged), logged)) {
                        return;
                    }
                    next = logged.offset() + 1;
                }
            }
        }
    }

    /** Never empty. Throws UNAVAILABLE with that message if the log stays silent. */
    public static List<LogRecord> next(Log.Cursor cursor, String ifSilent) {
        List<LogRecord> records = await(cursor.next().completeOnTimeout(List.of(), LOG_TIMEOUT_S, SECONDS));
        if (records.isEmpty()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, ifSilent);
        }
        return records;
    }

    private static StreamRecord parse(LogRecord logged) {
        try {
            return StreamRecord.parseFrom(logged.asWritten());
        } catch (InvalidProtocolBufferException malformed) {
            // The servers skip it too.
            return StreamRecords.HEARTBEAT;
        }
    }
}
