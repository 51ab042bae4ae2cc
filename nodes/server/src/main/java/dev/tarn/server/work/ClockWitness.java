package dev.tarn.server.work;

import dev.tarn.log.ClockReading;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.Members;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.config.LogNodes;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Drift;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What log nodes say of the log's time. It asks one of them now and then, while it is used. For the loop's thread. */
public final class ClockWitness {
    private static final long REFRESH_MS = 5_000;
    private static final long VALID_MS = 15_000;
    private static final long TIMEOUT_MS = 1_000;

    /** Log nodes' times may be this far apart. */
    private static final long TOLERANCE_MS = 500;

    /** Heartbeats that wait for the log use it this often at least. */
    private static final long IN_USE_MS = 120_000;

    private record Answer(long logMs, long heardMs) {}

    private final Loop loop;
    private final Consumer<Members> logNodes;
    private final @Nullable IntFunction<CompletableFuture<ClockReport>> source;
    private ClockReport report = ClockReport.getDefaultInstance();
    private ClockReading reading = new ClockReading(0, 0);
    private volatile @Nullable Answer lastAnswer;
    private @Nullable ClockReading confirmed;
    private long answeredMs;
    private long nextAskMs = Long.MIN_VALUE;
    private int failures;
    private boolean failing;
    private boolean asking;

    /** @param source takes the number of failures so far. It is null if nobody keeps the log's time */
    public ClockWitness(Loop loop, @Nullable IntFunction<CompletableFuture<ClockReport>> source) {
        this(loop, _ -> {}, source);
    }

    private ClockWitness(
            Loop loop, Consumer<Members> logNodes, @Nullable IntFunction<CompletableFuture<ClockReport>> source) {
        this.loop = loop;
        this.logNodes = logNodes;
        this.source = source;
    }

    /** It starts with the node {@code first}, which is random so that servers ask different ones. */
    public static ClockWitness of(Loop loop, LogNodes logNodes, long first, Transport transport) {
        if (logNodes.get().isEmpty()) {
            return new ClockWitness(loop, null);
        }
        Call call =
                Call.newBuilder().setDescribeNode(Nothing.getDefaultInstance()).build();
        return new ClockWitness(loop, logNodes::follow, failures -> {
            List<NodeConfig> nodes = logNodes.get();
            NodeConfig node = nodes.get(Math.floorMod(first + failures, nodes.size()));
            return transport
                    .call(node.guardAddress(), call, TIMEOUT_MS)
                    .thenApply(reply -> reply.getNodeReport().getClock());
        });
    }

    /** Asks these members' log nodes from now on. */
    public void follow(Members recorded) {
        logNodes.accept(recorded);
    }

    /** The latest that the log's time can be now, if it has been in no doubt and measured without a break for so long. */
    public OptionalLong undoubtedFor(long spanMs) {
        refresh();
        long timeMs = loop.nowMs() + reading.offsetMs();
        boolean sure = isCurrent()
                && report.getConfirmed()
                && (report.getUnmeasuredUntilMs() == 0 || report.getUnmeasuredUntilMs() < timeMs - spanMs)
                && report.getDoubtsList().stream()
                        .allMatch(doubt -> doubt.hasUntilMs() && doubt.getUntilMs() < timeMs - spanMs);
        return sure ? OptionalLong.of(timeMs + reading.errorMs() + TOLERANCE_MS) : OptionalLong.empty();
    }

    /** The time that was last confirmed, as it has run on here. A log whose machines have all restarted has no other measure of the outage. */
    public OptionalLong keptMs() {
        return confirmed != null && loop.nowMs() - nextAskMs <= IN_USE_MS
                ? OptionalLong.of(loop.nowMs() + confirmed.offsetMs())
                : OptionalLong.empty();
    }

    /** The earliest that the log's time can be now. An old answer gives none, since that would be far too early. Any thread may ask. */
    public OptionalLong earliestMs() {
        Answer last = lastAnswer;
        return last == null || loop.nowMs() - last.heardMs > VALID_MS
                ? OptionalLong.empty()
                : OptionalLong.of(last.logMs + Drift.atLeast(loop.nowMs() - last.heardMs));
    }

    /** Whether it knows nothing yet, but soon should. */
    public boolean isAwaited() {
        refresh();
        return asking && !failing && !isCurrent();
    }

    private boolean isCurrent() {
        return report.hasLogMs() && loop.nowMs() - answeredMs <= VALID_MS;
    }

    /** Asks again if that is due. */
    public void refresh() {
        long sentMs = loop.nowMs();
        if (source == null || asking || sentMs < nextAskMs) {
            return;
        }
        asking = true;
        source.apply(failures)
                .whenCompleteAsync(
                        (answer, failure) -> {
                            asking = false;
                            failing = failure != null || !answer.hasLogMs();
                            nextAskMs = sentMs + (failing ? TIMEOUT_MS : REFRESH_MS);
                            if (failing) {
                                failures++;
                            } else {
                                report = answer;
                                reading = ClockReading.of(answer.getLogMs(), sentMs, loop.nowMs());
                                answeredMs = sentMs;
                                lastAnswer = new Answer(answer.getLogMs(), loop.nowMs());
                                confirmed = answer.getConfirmed() ? reading : confirmed;
                            }
                        },
                        loop);
    }
}
