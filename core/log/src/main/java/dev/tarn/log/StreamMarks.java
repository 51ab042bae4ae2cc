package dev.tarn.log;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.States;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds where a stream ends, and what time the log has, by appending heartbeats. Only an append can tell: a broker that
 * has been deposed without knowing it still answers questions, but can save nothing.
 */
public final class StreamMarks {
    /** No heartbeat is larger, so a log node needs to parse few writes to find them. */
    public static final int MOST_BYTES = 32;

    private static final int STEP_FORMAT = 4;

    /** How every record of erasures begins, up to the tag of its prints. */
    private static final ByteBuffer ERASING = withoutLastByte(erasing(KeyPrints.getDefaultInstance()));

    private StreamMarks() {}

    /**
     * Whether the dataset is so large that its leaders should avoid appending. Each would start a producer, which asks where all
     * partitions are.
     */
    public static boolean areCostlyForServers(Dataset dataset) {
        return dataset.getSpec().getPartitions() > MetadataPace.LARGE_TOPIC_PARTITIONS;
    }

    /** For each of the first so many partitions. Every write that was saved before this call lies below its mark. */
    public static List<CompletableFuture<Log.Saved>> append(Log log, Dataset dataset, int partitions) {
        return append(log, dataset, partitions, heartbeat(dataset));
    }

    /**
     * The same in every partition, also in those that the log holds back after a loss. Those then go on.
     *
     * @param losses how many have been accepted with this one
     */
    public static List<CompletableFuture<Log.Saved>> acceptLoss(Log log, Dataset dataset, int losses) {
        byte[] heartbeat = mark(dataset)
                .setAcceptsLoss(true)
                .setLossesAccepted(losses)
                .setRestoreSteps(dataset.hasResends() ? dataset.getRestoreSteps() : 0)
                .build()
                .toByteArray();
        return append(log, dataset, dataset.getSpec().getPartitions(), heartbeat);
    }

    private static List<CompletableFuture<Log.Saved>> append(
            Log log, Dataset dataset, int partitions, byte[] heartbeat) {
        return IntStream.range(0, partitions)
                .mapToObj(partition -> log.appendTimed(Topic.stream(dataset), partition, heartbeat))
                .toList();
    }

    /** A record that changes nothing, and expires nothing. */
    public static byte[] heartbeat(Dataset dataset) {
        return mark(dataset).build().toByteArray();
    }

    /** By its first bytes: the format, and then the tag that a write would have for its key. */
    static boolean isHeartbeat(byte[] record) {
        return record.length > 2 && record[2] == StreamRecord.HEARTBEAT_FIELD_NUMBER << 3;
    }

    /** One that a log node refuses if it knows of a loss that this state of the dataset hasn't accepted. */
    public static byte[] checkLosses(Dataset dataset) {
        return mark(dataset)
                .setLossesAccepted(dataset.getLossesAccepted())
                .build()
                .toByteArray();
    }

    /** One that a log node takes only once it has heard of the dataset's restore, and then remembers. */
    public static byte[] announceRestore(Dataset dataset) {
        return mark(dataset).setRestoreSteps(dataset.getRestoreSteps()).build().toByteArray();
    }

    /** Says that the log's time has stepped over so much since the record before. It expires nothing. */
    public static byte[] step(long skippedMs) {
        return StreamRecord.newBuilder()
                .setFormat(STEP_FORMAT)
                .setHeartbeat(true)
                .setExpiry(ExpiryLimit.getDefaultInstance())
                .setSkippedMs(skippedMs)
                .build()
                .toByteArray();
    }

    /** Whether a record, parsed from these bytes, is a {@link #step}. Log nodes keep users from sending exactly these. */
    public static boolean isTrueStep(StreamRecord record, byte[] bytes) {
        return record.getSkippedMs() > 0 && Arrays.equals(bytes, step(record.getSkippedMs()));
    }

    /** A record that erases these keys, and expires nothing. */
    public static byte[] erasing(KeyPrints keys) {
        return StreamRecord.newBuilder()
                .setFormat(4)
                .setExpiry(ExpiryLimit.getDefaultInstance())
                .setErased(keys)
                .build()
                .toByteArray();
    }

    /** Replicas take erasures only from a record that begins so, and log nodes keep users from sending one without parsing it. */
    public static boolean isErasing(ByteBuffer record) {
        int length = ERASING.remaining();
        return record.remaining() >= length
                && record.slice(record.position(), length).equals(ERASING);
    }

    private static ByteBuffer withoutLastByte(byte[] bytes) {
        return ByteBuffer.wrap(bytes, 0, bytes.length - 1);
    }

    static StreamRecord.Builder mark(Dataset dataset) {
        StreamRecord.Builder mark = StreamRecord.newBuilder().setFormat(1).setHeartbeat(true);
        if (States.limitsExpiry(dataset)) {
            mark.setExpiry(ExpiryLimit.getDefaultInstance());
        }
        return mark;
    }

    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> marks) {
        return CompletableFuture.allOf(marks.toArray(new CompletableFuture<?>[0]))
                .thenApply(done -> marks.stream().map(CompletableFuture::join).toList());
    }
}
