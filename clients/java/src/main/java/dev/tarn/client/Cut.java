package dev.tarn.client;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.PinCut;
import dev.tarn.proto.StreamCut;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Where a dataset's stream ended at one moment. In a push as of it, exactly the writes streamed since then win over the
 * batch, whatever any clock says. So the job's input must have every earlier write. If it lags, push as of its own time.
 *
 * @param time on the log's clock
 * @param offsets per partition
 * @param lossesAccepted the dataset's then. A cut is refused once another loss has been accepted
 */
public record Cut(long datasetId, Instant time, List<Long> offsets, int lossesAccepted) {
    /** How long a cut stays valid unless its taker says otherwise. */
    public static final Duration VALID_FOR = Duration.ofDays(7);

    private static final String PREFIX = "cut1-";
    private static final BaseEncoding BASE64 = BaseEncoding.base64Url().omitPadding();

    /** Enough for each region to lead one. */
    private static final int PARTITIONS_ASKED_THE_TIME = 3;

    private static final int PARTITIONS_NAMED = 10;

    public Cut {
        offsets = List.copyOf(offsets);
    }

    /** As {@link #take(TarnClient, String, Duration)}, for a week. */
    public static CompletableFuture<Cut> take(TarnClient client, String dataset) {
        return take(client, dataset, VALID_FOR);
    }

    /**
     * Every write that was saved before this call lies before the cut. It needs the write right.
     *
     * @param validFor no checkpoint outdates the cut for so long, or until a push that is at least as recent is served.
     *     With zero it is not pinned, and needs no controller
     */
    public static CompletableFuture<Cut> take(TarnClient client, String dataset, Duration validFor) {
        // A checkpoint may pass a cut whose pin is held up. A later cut is as good, since the caller has not yet seen
        // this one.
        return takeOnce(client, dataset, validFor)
                .exceptionallyCompose(failure -> TarnException.from(failure).code() == ErrorCode.CONFLICT
                        ? takeOnce(client, dataset, validFor)
                        : CompletableFuture.failedFuture(failure));
    }

    private static CompletableFuture<Cut> takeOnce(TarnClient client, String dataset, Duration validFor) {
        return client.admin().describe(dataset).thenCompose(found -> {
            List<CompletableFuture<Log.Saved>> sent =
                    StreamMarks.append(client.log(), found, found.getSpec().getPartitions());
            return StreamMarks.all(sent)
                    .exceptionally(failure -> {
                        throw stalled(sent, failure);
                    })
                    .thenCompose(marks -> pin(client, found, marks, validFor).thenApply(pinned -> at(found, marks)));
        });
    }

    private static TarnException stalled(List<CompletableFuture<Log.Saved>> sent, Throwable failure) {
        TarnException cause = TarnException.from(failure);
        List<Integer> partitions = IntStream.range(0, sent.size())
                .filter(partition -> sent.get(partition).isCompletedExceptionally())
                .limit(PARTITIONS_NAMED)
                .boxed()
                .toList();
        return cause.code() != ErrorCode.OUTCOME_UNKNOWN
                ? cause
                : new TarnException(
                        ErrorCode.UNAVAILABLE,
                        "The log did not answer in partitions " + partitions
                                + ", so there is no cut. Try again, or push as"
                                + " of a time, which needs only one copy of each. The present time replaces all earlier writes",
                        cause);
    }

    private static Cut at(Dataset dataset, List<Log.Saved> marks) {
        List<Long> times = marks.stream().map(Log.Saved::appendTimeMs).sorted().toList();
        return new Cut(
                dataset.getId(),
                Instant.ofEpochMilli(times.get(times.size() / 2)),
                marks.stream().map(Log.Saved::offset).toList(),
                dataset.getLossesAccepted());
    }

    private static CompletableFuture<?> pin(
            TarnClient client, Dataset dataset, List<Log.Saved> marks, Duration validFor) {
        if (validFor.isZero()) {
            return CompletableFuture.completedFuture(null);
        }
        PinCut.Builder pin = PinCut.newBuilder()
                .addAllCut(marks.stream().map(Log.Saved::offset).toList())
                .setTimeMs(
                        marks.stream().mapToLong(Log.Saved::appendTimeMs).min().orElseThrow())
                .setValidMs(validFor.toMillis());
        return client.admin()
                .submit(Command.newBuilder()
                        .setDataset(dataset.getSpec().getName())
                        .setDatasetId(dataset.getId())
                        .setPinCut(pin)
                        .build())
                .exceptionally(failure -> {
                    TarnException cause = TarnException.from(failure);
                    throw cause.code() == ErrorCode.OUTCOME_UNKNOWN
                            ? new TarnException(
                                    ErrorCode.UNAVAILABLE,
                                    "No controller has pinned the cut. Try again, or take one that a checkpoint may outdate, with --valid-for 0s",
                                    cause)
                            : cause;
                });
    }

    /** The time on the log's clock at some moment during this call. It needs the write right on the dataset. */
    public static CompletableFuture<Instant> logTime(TarnClient client, Dataset dataset) {
        int asked = Math.min(PARTITIONS_ASKED_THE_TIME, dataset.getSpec().getPartitions());
        CompletableFuture<Instant> first = new CompletableFuture<>();
        AtomicInteger failures = new AtomicInteger();
        for (CompletableFuture<Log.Saved> mark : StreamMarks.append(client.log(), dataset, asked)) {
            var unused = mark.whenComplete((saved, failure) -> {
                if (failure == null) {
                    first.complete(Instant.ofEpochMilli(saved.appendTimeMs()));
                } else if (failures.incrementAndGet() == asked) {
                    first.completeExceptionally(unanswered(failure));
                }
            });
        }
        return first;
    }

    /** A heartbeat changes nothing, so its outcome needn't be known. */
    static TarnException unanswered(Throwable failure) {
        TarnException cause = TarnException.from(failure);
        return cause.code() == ErrorCode.OUTCOME_UNKNOWN
                ? new TarnException(ErrorCode.UNAVAILABLE, "The log did not answer. Try again", cause)
                : cause;
    }

    /** Whether the text is meant as a cut, sound or not. */
    public static boolean isText(String text) {
        return text.startsWith(PREFIX);
    }

    /** Safe in a URL and a shell, with up to about 8 characters for each partition. */
    public String text() {
        byte[] message = StreamCut.newBuilder()
                .setDatasetId(datasetId)
                .setTimeMs(time.toEpochMilli())
                .addAllOffsets(offsets)
                .setLossesAccepted(lossesAccepted)
                .build()
                .toByteArray();
        return PREFIX + BASE64.encode(withChecksum(message));
    }

    /** Reads what {@link #text} gave. */
    public static Cut parse(String text) {
        try {
            byte[] bytes = BASE64.decode(isText(text) ? text.substring(PREFIX.length()) : "");
            byte[] message = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
            if (message.length == 0 || !Arrays.equals(bytes, withChecksum(message))) {
                throw new IllegalArgumentException("Wrong checksum");
            }
            StreamCut cut = StreamCut.parseFrom(message);
            return new Cut(
                    cut.getDatasetId(),
                    Instant.ofEpochMilli(cut.getTimeMs()),
                    cut.getOffsetsList(),
                    cut.getLossesAccepted());
        } catch (IllegalArgumentException | InvalidProtocolBufferException damaged) {
            throw new TarnException(
                    ErrorCode.INVALID, "The cut is damaged or cut short. Give the whole text of `tarn cut`", damaged);
        }
    }

    private static byte[] withChecksum(byte[] message) {
        return Bytes.concat(message, Hashing.crc32c().hashBytes(message).asBytes());
    }
}
