package dev.tarn.server.work;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Admits the steps of bulk copies in one direction: a few at a time, at a byte rate that falls while reads or the
 * live stream suffer. Rebuilds go before pushes, and neither starves; datasets take turns. Call it on the loop alone.
 */
public final class Budget {
    private static final long FEWEST_STEPS_PER_SECOND = 16;
    private static final long LOWEST_FLOOR = 4L << 20;
    private static final long HIGHEST_FLOOR = 16L << 20;
    /** While pushes run alone. It takes about a twentieth of a core, and less would leave them late on busy servers. */
    private static final long PUSH_FLOOR = 32L << 20;

    private static final long FASTEST_BYTES_PER_SECOND = 8L << 30;
    private static final int CONCURRENT_STEPS = 8;
    private static final int REBUILD_STEPS_PER_PUSH_STEP = 3;
    private static final long BURST_MS = 20;

    public enum Use {
        /** No replica can serve the data until this copy ends. An outage is worse than slow reads, so it isn't paced. */
        RESCUE,
        REBUILD,
        PUSH
    }

    /** How the work that outranks copies is doing. */
    public enum Load {
        IDLE,
        BUSY,
        SUFFERING
    }

    private final Loop loop;
    private final boolean unlimited;
    private final int stepBytes;
    private final long slowestBytesPerSecond;
    private final FairQueue<Runnable> rebuilds = new FairQueue<>();
    private final FairQueue<Runnable> pushes = new FairQueue<>();
    private volatile long bytesPerSecond = FASTEST_BYTES_PER_SECOND;
    private boolean suffered;
    private long harmfulBytesPerSecond;
    private int running;
    private int rebuildStepsInARow;
    private double paidUntilMs = Double.NEGATIVE_INFINITY;
    private boolean wakeScheduled;
    private long bytesSinceAdjusted;
    private final Set<Use> usesSinceAdjusted = EnumSet.noneOf(Use.class);
    private long adjustedMs;

    public Budget(Loop loop, boolean unlimited, int stepBytes) {
        this.loop = loop;
        this.unlimited = unlimited;
        this.stepBytes = stepBytes;
        slowestBytesPerSecond = Math.clamp(FEWEST_STEPS_PER_SECOND * stepBytes, LOWEST_FLOOR, HIGHEST_FLOOR);
        adjustedMs = loop.nowMs();
    }

    /** Starts the step when its turn comes, and charges what it moved. Fails with OVERLOADED after the patience. */
    public <T> CompletableFuture<T> run(
            Use use, long datasetId, long patienceMs, Supplier<CompletableFuture<T>> step, ToLongFunction<T> bytes) {
        if (unlimited || use == Use.RESCUE) {
            return step.get();
        }
        FairQueue<Runnable> queue = use == Use.REBUILD ? rebuilds : pushes;
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        Runnable admit = () -> turn.complete(true);
        Loop.Timer timer = loop.schedule(patienceMs, () -> {
            queue.remove(datasetId, admit);
            turn.completeExceptionally(new TarnException(ErrorCode.OVERLOADED, "The budget for copies is used up"));
        });
        CompletableFuture<T> result = turn.thenCompose(admitted -> {
            timer.cancel();
            usesSinceAdjusted.add(use);
            return turn.thenCompose(_ -> step.get())
                    .whenCompleteAsync((value, failure) -> ended(failure == null ? bytes.applyAsLong(value) : 0), loop);
        });
        queue.add(datasetId, admit);
        admitNext();
        return result;
    }

    /**
     * Call it about twice a second. Beside reads, the rate stays near what has been seen to do no harm. One bad period is
     * often chance, so it costs little, and the rate then creeps back. Only a second in a row halves it.
     */
    public void adjust(Load load) {
        long used = usedBytesPerSecond();
        long cautious = 2 * floor();
        long next = switch (load) {
            case IDLE -> 2 * bytesPerSecond;
            case BUSY ->
                Math.min(bytesPerSecond + bytesPerSecond / (isNearHarm() ? 16 : 4), Math.max(cautious, 2 * used));
            case SUFFERING -> Math.min(bytesPerSecond, Math.max(cautious, used)) * (suffered ? 2 : 3) / 4;
        };
        harmfulBytesPerSecond = load == Load.SUFFERING && !suffered ? used : harmfulBytesPerSecond;
        suffered = load == Load.SUFFERING;
        bytesPerSecond = Math.clamp(next, floor(), FASTEST_BYTES_PER_SECOND);
        bytesSinceAdjusted = 0;
        usesSinceAdjusted.clear();
        adjustedMs = loop.nowMs();
    }

    /** Whether, since it was last adjusted, copies have run clearly faster than the rate that they always get. */
    public boolean aboveFloor() {
        return usedBytesPerSecond() > floor() * 3 / 2;
    }

    private boolean isNearHarm() {
        return bytesPerSecond > harmfulBytesPerSecond * 2 / 3 && bytesPerSecond < harmfulBytesPerSecond * 9 / 8;
    }

    private long floor() {
        return usesSinceAdjusted.equals(EnumSet.of(Use.PUSH)) ? PUSH_FLOOR : slowestBytesPerSecond;
    }

    private long usedBytesPerSecond() {
        return bytesSinceAdjusted * 1000 / Math.max(1, loop.nowMs() - adjustedMs);
    }

    /** Any thread may ask. */
    public long bytesPerSecond() {
        return bytesPerSecond;
    }

    private void ended(long bytes) {
        running--;
        bytesSinceAdjusted += bytes;
        charge(bytes - stepBytes);
        admitNext();
    }

    private void charge(long bytes) {
        paidUntilMs = Math.max(paidUntilMs, (double) (loop.nowMs() - BURST_MS)) + 1000.0 * bytes / bytesPerSecond;
    }

    private void admitNext() {
        while (running < CONCURRENT_STEPS && !(rebuilds.isEmpty() && pushes.isEmpty())) {
            double owedMs = paidUntilMs - (double) loop.nowMs();
            if (owedMs > 0) {
                wakeAfter((long) Math.ceil(owedMs));
                return;
            }
            boolean pushesTurn =
                    rebuilds.isEmpty() || (!pushes.isEmpty() && rebuildStepsInARow >= REBUILD_STEPS_PER_PUSH_STEP);
            rebuildStepsInARow = pushesTurn ? 0 : Math.min(rebuildStepsInARow + 1, REBUILD_STEPS_PER_PUSH_STEP);
            running++;
            // In advance, or all the steps that may run together would start together, however low the rate.
            charge(stepBytes);
            (pushesTurn ? pushes : rebuilds).remove().run();
        }
    }

    private void wakeAfter(long delayMs) {
        if (!wakeScheduled) {
            wakeScheduled = true;
            loop.schedule(delayMs, () -> {
                wakeScheduled = false;
                admitNext();
            });
        }
    }
}
