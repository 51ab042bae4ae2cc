package dev.tarn.push.write;

import static dev.tarn.client.TarnClient.await;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.PositionedAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Discard;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Discards;
import dev.tarn.protocol.control.States;
import dev.tarn.records.StreamRecords;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** Reads a stretch of one partition of a dataset's stream log. It blocks, and needs the read right. */
public final class StreamScan {
    private static final long LOG_TIMEOUT_S = 60;
    private static final int PARTITIONS_AT_ONCE = 8;
    /** Append times can step back where a partition changes its leader. */
    private static final long CLOCK_SLACK_MS = 10_000;

    private StreamScan() {}

    /**
     * Gives the writes with ids that counted between two times, and some just outside them. It reads partitions in
     * parallel, each in its order.
     *
     * @param whole whether to throw NOT_FOUND if part of that stretch may have been trimmed away
     */
    public static void readIds(
            TarnClient client,
            Dataset dataset,
            IntStream partitions,
            long fromMs,
            long untilMs,
            boolean whole,
            ObjLongConsumer<StreamRecord> reader) {
        int count = dataset.getSpec().getPartitions();
        Dataset now = await(client.admin().describe(dataset.getSpec().getName()));
        List<Discard> discards = Discards.of(now, States.currentVersion(now));
        KeyPlacement rows = KeyPlacement.of(now.getSpec(), now.getSpec().getDoublings());
        Topic topic = Topic.stream(dataset);
        List<Long> ends = await(Cut.take(client, dataset.getSpec().getName(), Duration.ZERO))
                .offsets();
        try (LogAdmin log = new PositionedAdmin(new KafkaLogAdmin(client.cluster()), client.admin()::state)) {
            log.follow(client.admin().state().getMembers());
            List<Long> firsts = await(log.offsetsAt(topic, count, fromMs - CLOCK_SLACK_MS));
            List<Long> starts = await(log.startOffsets(topic, count));
            partitions.distinct().parallel().forEach(partition -> {
                long start = starts.get(partition);
                if (whole && start > 0 && firsts.get(partition) <= start) {
                    throw new TarnException(ErrorCode.NOT_FOUND, "a push or a checkpoint has trimmed it since");
                }
                read(
                        client,
                        dataset,
                        partition,
                        Math.max(start, firsts.get(partition)),
                        ends.get(partition),
                        (write, logged) -> {
                            if (!write.getIdBytes().isEmpty()
                                    && AppendWindows.admit(write, logged.appendTimeMs())
                                    && !Discards.positions(
                                                    discards,
                                                    rows.partition(
                                                            write.getKey().toByteArray()))
                                            .contains(logged.offset())) {
                                reader.accept(write, logged.appendTimeMs());
                            }
                            return logged.appendTimeMs() <= untilMs + CLOCK_SLACK_MS;
                        });
            });
        }
    }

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
            return StreamRecord.parseFrom(logged.value());
        } catch (InvalidProtocolBufferException malformed) {
            // The servers skip it too.
            return StreamRecords.HEARTBEAT;
        }
    }
}
