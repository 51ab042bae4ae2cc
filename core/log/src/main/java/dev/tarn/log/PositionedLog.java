package dev.tarn.log;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Members;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A log whose streams go by {@linkplain Generations positions}. A cursor fails with UNAVAILABLE at a generation that the state lacks. */
public final class PositionedLog implements Log {
    private final Log log;
    private final StreamPositions streams;

    public PositionedLog(Log log, Supplier<ClusterState> state) {
        this(log, new StreamPositions(state));
    }

    private PositionedLog(Log log, StreamPositions streams) {
        this.log = log;
        this.streams = streams;
    }

    @Override
    public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
        CompletableFuture<Long> saved = log.append(topic, partition, value);
        // A push cancels its appends.
        return topic.kind() != Topic.Kind.STREAM
                ? saved
                : saved.thenApply(offset -> streams.position(topic, partition, offset));
    }

    @Override
    public void appendAll(Topic topic, int[] partitions, IntFunction<byte[]> values, Ends ends) {
        log.appendAll(topic, partitions, values, new Ends() {
            @Override
            public void ended(int index, long offset, @Nullable Throwable failure) {
                ends.ended(index, streams.position(topic, partitions[index], offset), failure);
            }

            @Override
            public boolean mayBeGivenUp() {
                return ends.mayBeGivenUp();
            }

            @Override
            public long doubtMs() {
                return ends.doubtMs();
            }

            @Override
            public Optional<byte[]> standIn() {
                return ends.standIn();
            }
        });
    }

    @Override
    public CompletableFuture<Saved> appendTimed(Topic topic, int partition, byte[] value) {
        return log.appendTimed(topic, partition, value)
                .thenApply(
                        saved -> new Saved(streams.position(topic, partition, saved.offset()), saved.appendTimeMs()));
    }

    @Override
    public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
        if (topic.kind() != Topic.Kind.STREAM) {
            return log.open(topic, partition, from, lastEpoch);
        }
        Dataset opened = streams.dataset(topic);
        long first = Generations.offset(opened, partition, from);
        Cursor cursor = log.open(topic, partition, first, lastEpoch);
        return new Cursor() {
            @Override
            public CompletableFuture<List<LogRecord>> next() {
                return opened.getLossUnmarked() || Generations.of(from) > opened.getGenerationsCount()
                        ? CompletableFuture.failedFuture(unknownGeneration())
                        : cursor.next().thenApply(records -> {
                            Dataset now = streams.dataset(topic);
                            if (now.getLossUnmarked() || Generations.offset(now, partition, from) != first) {
                                // It may have waited at a lost offset, past the start of the new generation.
                                throw unknownGeneration();
                            }
                            return positioned(now, partition, records);
                        });
            }

            @Override
            public void keepsUp() {
                cursor.keepsUp();
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }

    private static List<LogRecord> positioned(Dataset dataset, int partition, List<LogRecord> records) {
        for (LogRecord record : records) {
            if (record.length() <= StreamMarks.MOST_BYTES
                    && !Generations.knowsLoss(dataset, lossesAcceptedBy(record))) {
                throw unknownGeneration();
            }
        }
        return dataset.getGenerationsCount() == 0
                ? records
                : records.stream()
                        .map(record -> record.at(Generations.position(dataset, partition, record.offset())))
                        .toList();
    }

    private static int lossesAcceptedBy(LogRecord logged) {
        try {
            StreamRecord record = StreamRecord.parseFrom(logged.value());
            return record.hasHeartbeat() && record.getAcceptsLoss() ? record.getLossesAccepted() : 0;
        } catch (InvalidProtocolBufferException skippedByReplicas) {
            return 0;
        }
    }

    private static TarnException unknownGeneration() {
        return new TarnException(
                ErrorCode.UNAVAILABLE, "The control state doesn't say yet where the stream goes on after a loss");
    }

    @Override
    public Log byOffsets() {
        return log;
    }

    @Override
    public Log haltingOnFailure() {
        return new PositionedLog(log.haltingOnFailure(), streams);
    }

    @Override
    public void bePatientWith(Topic stream) {
        log.bePatientWith(stream);
    }

    @Override
    public void useNodesOf(Members recorded) {
        log.useNodesOf(recorded);
    }

    @Override
    public void tellTime(long logMs, long withinMs) {
        log.tellTime(logMs, withinMs);
    }

    @Override
    public void close() {
        log.close();
    }

    @Override
    public void closeSoon() {
        log.closeSoon();
    }
}
