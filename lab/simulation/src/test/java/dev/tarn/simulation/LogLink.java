package dev.tarn.simulation;

import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.log.TopicStatus;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.verify.history.Event;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One process's way to the log. Its requests stay in order, and wait out an outage. One whose caller has timed out or
 * died meanwhile is either lost, or takes effect late.
 */
final class LogLink implements Log, LogAdmin {
    private static final long TIMEOUT_MS = 4_000;

    private final LogCluster log;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final SimProcess process;
    private final Queue<Runnable> inTransit = new ArrayDeque<>();
    private long lastOffset;

    LogLink(LogCluster log, Scheduler scheduler, RandomGenerator random, SimProcess process) {
        this.log = log;
        this.scheduler = scheduler;
        this.random = random;
        this.process = process;
    }

    @Override
    public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
        return request(ErrorCode.OUTCOME_UNKNOWN, () -> log.save(topic, partition, value))
                .whenComplete((offset, failure) -> lastOffset = failure == null ? offset : Event.NO_OFFSET);
    }

    /** Of the append that has just ended. */
    long lastOffset() {
        return lastOffset;
    }

    @Override
    public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
        Cursor cursor = log.memory().open(topic, partition, from, lastEpoch);
        return new Cursor() {
            @Override
            public CompletableFuture<List<LogRecord>> next() {
                CompletableFuture<List<LogRecord>> result = new CompletableFuture<>();
                Runnable read = () -> answer(cursor.next(), LogCluster.Traffic.RECORDS, result);
                if (process.connected()
                        && !(topic.kind() == Topic.Kind.STREAM && log.deafToStreams.contains(process.machine.name()))) {
                    log.whenOpen(process.machine, LogCluster.Traffic.RECORDS, read);
                }
                return result;
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }

    @Override
    public CompletableFuture<Optional<TopicStatus>> describe(Topic topic) {
        return administer(() -> log.memory().describe(topic));
    }

    @Override
    public CompletableFuture<Long> create(Topic topic, int partitions) {
        return administer(() -> log.memory().create(topic, partitions));
    }

    @Override
    public CompletableFuture<Void> delete(Topic topic) {
        return administer(() -> log.memory().delete(topic));
    }

    @Override
    public CompletableFuture<Set<Topic>> topics() {
        return administer(() -> log.memory().topics());
    }

    @Override
    public CompletableFuture<List<Long>> startOffsets(Topic topic, int partitions) {
        return administer(() -> log.memory().startOffsets(topic, partitions));
    }

    @Override
    public CompletableFuture<List<Long>> endOffsets(Topic topic, int partitions) {
        return administer(() -> log.memory().endOffsets(topic, partitions));
    }

    @Override
    public CompletableFuture<List<Long>> currentEnds(Topic topic, List<Integer> partitions, Topic newer) {
        return administer(() -> log.memory().currentEnds(topic, partitions, newer));
    }

    @Override
    public CompletableFuture<List<Long>> offsetsAt(Topic topic, List<Long> ends, long timeMs) {
        return administer(() -> log.memory().offsetsAt(topic, ends, timeMs));
    }

    @Override
    public CompletableFuture<Void> trim(Topic topic, List<Long> offsets) {
        return administer(() -> log.memory().trim(topic, offsets));
    }

    @Override
    public void close() {}

    private <T> CompletableFuture<T> administer(Supplier<CompletableFuture<T>> action) {
        return request(ErrorCode.UNAVAILABLE, action);
    }

    private <T> CompletableFuture<T> request(ErrorCode onTimeout, Supplier<CompletableFuture<T>> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        if (!process.connected()) {
            return result;
        }
        process.schedule(TIMEOUT_MS, () -> {
            if (!result.isDone()) {
                result.completeExceptionally(new TarnException(onTimeout, "The log did not answer"));
            }
        });
        inTransit.add(() -> {
            boolean abandoned = result.isDone() || !process.connected();
            if (!abandoned || random.nextBoolean()) {
                answer(action.get(), LogCluster.Traffic.REPLIES, result);
            }
        });
        Runnable arrive = () -> inTransit.remove().run();
        scheduler.after(delayMs(), () -> log.whenOpen(process.machine, LogCluster.Traffic.REQUESTS, arrive));
        return result;
    }

    private <T> void answer(CompletableFuture<T> outcome, LogCluster.Traffic traffic, CompletableFuture<T> result) {
        outcome.whenComplete((value, failure) -> {
            Runnable complete = () -> {
                var _ = failure == null ? result.complete(value) : result.completeExceptionally(failure);
            };
            log.whenOpen(process.machine, traffic, () -> process.schedule(delayMs(), complete));
        });
    }

    private long delayMs() {
        return random.nextLong(1, 50);
    }
}
