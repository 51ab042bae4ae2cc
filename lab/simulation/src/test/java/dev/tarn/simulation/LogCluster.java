package dev.tarn.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection;
import dev.tarn.log.memory.MemoryLog;
import dev.tarn.log.span.SpanWriter;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** The log, and what stands between it and its users. */
final class LogCluster {
    /** What an outage holds up. */
    enum Traffic {
        REQUESTS,
        REPLIES,
        /** As when a region's copy has fallen behind, while appends go through. */
        RECORDS
    }

    record Outage(Predicate<Machine> applies, Set<Traffic> traffic) {}

    /** The names of machines whose reads of a stream are lost. */
    final Set<String> deafToStreams = new HashSet<>();

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Truth truth;
    private final StreamAudit streams;
    private final MemoryLog records;
    private final MemoryConnection memory;
    private final List<Outage> outages = new ArrayList<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private final LongSummaryStatistics skews = LongStream.of(0).summaryStatistics();
    private long clockSkewMs;

    LogCluster(Scheduler scheduler, RandomGenerator random, Truth truth, StreamAudit streams) {
        this.streams = streams;
        this.scheduler = scheduler;
        this.random = random;
        this.truth = truth;
        // All delay is the links', so the log itself answers at once.
        Loop immediate = new Loop() {
            @Override
            public long nowMs() {
                return wallClockMs();
            }

            @Override
            public Timer schedule(long delayMs, Runnable task) {
                return scheduler.after(delayMs, task);
            }

            @Override
            public void execute(Runnable task) {
                task.run();
            }
        };
        records = new MemoryLog(immediate);
        // A dictionary of one put, in spans of a few.
        records.formSpans(new SpanWriter.Sizes(256, 256, 4096));
        memory = records.connect();
    }

    LogLink connect(SimProcess process) {
        return new LogLink(this, scheduler, random, process);
    }

    long shrunkPuts() {
        return records.shrunkPuts();
    }

    MemoryConnection memory() {
        return memory;
    }

    CompletableFuture<Long> save(Topic topic, int partition, byte[] value) {
        if (isFenced(topic, value)) {
            return CompletableFuture.failedFuture(
                    new TarnException(ErrorCode.UNAVAILABLE, "The feeds are catching up"));
        }
        CompletableFuture<Long> saved = memory.append(topic, partition, value);
        scheduler.when(saved, _ -> saved(topic, partition, value), _ -> {});
        return saved;
    }

    /** As a log node's RestoreFence. */
    private boolean isFenced(Topic topic, byte[] value) {
        try {
            return topic.kind() == Topic.Kind.STREAM
                    && States.dataset(truth.state(), topic.datasetId())
                            .filter(ResendRules::refusesWrites)
                            .isPresent()
                    && ResendRules.isPlainWrite(StreamRecord.parseFrom(value));
        } catch (InvalidProtocolBufferException malformed) {
            return true;
        }
    }

    private void saved(Topic topic, int partition, byte[] value) {
        streams.saved(topic, partition, value, wallClockMs());
        // A record can land just after its dataset was deleted.
        Dataset judged = truth.state().getDatasetsOrDefault(Rows.DATASET, Dataset.getDefaultInstance());
        if (topic.kind() != Topic.Kind.STREAM || topic.datasetId() == judged.getId()) {
            truth.saved(topic, partition, value, wallClockMs());
        }
    }

    /** As when a broker with another clock takes over. */
    void setClockSkewMs(long clockSkewMs) {
        this.clockSkewMs = clockSkewMs;
        skews.accept(clockSkewMs);
    }

    /** The most that the log's clock has gained or lost between any two moments. */
    long clockRangeMs() {
        return skews.getMax() - skews.getMin();
    }

    /** As log nodes give it, who doubt their time from its first step on. */
    ClockReport clockReport() {
        return ClockReport.newBuilder()
                .setLogMs(wallClockMs())
                .setConfirmed(clockRangeMs() == 0)
                .build();
    }

    private long wallClockMs() {
        return World.EPOCH_MS + scheduler.nowMs() + clockSkewMs;
    }

    void begin(Outage outage) {
        outages.add(outage);
    }

    void end(Outage outage) {
        outages.remove(outage);
        List<Runnable> held = List.copyOf(waiting);
        waiting.clear();
        held.forEach(Runnable::run);
    }

    /** Runs the step once no outage holds it up. */
    void whenOpen(Machine machine, Traffic traffic, Runnable step) {
        for (Outage outage : outages) {
            if (outage.traffic().contains(traffic) && outage.applies().test(machine)) {
                waiting.add(() -> whenOpen(machine, traffic, step));
                return;
            }
        }
        step.run();
    }

    void stall(Topic topic) {
        records.stall(topic, 0);
    }

    /** Of partition 0. It is outside the promises, and so in no random schedule. */
    void truncate(Topic topic, long end) {
        records.truncate(topic, 0, end);
    }
}
