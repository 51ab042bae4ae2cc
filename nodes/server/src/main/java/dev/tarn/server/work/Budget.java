package dev.tarn.server.work;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Admits the steps of bulk copies in one direction: a few at a time, at a byte rate that falls while reads or the
 * live stream suffer. Each {@link Use} goes before the next, and none starves; datasets take turns. Call it on the loop alone.
 */
public final class Budget {
    private static final long FEWEST_STEPS_PER_SECOND = 16;
    private static final long LOWEST_FLOOR = 4L << 20;
    private static final long HIGHEST_FLOOR = 16L << 20;
    /** While pushes run alone. It takes about a twentieth of a core, and less would leave them late on busy servers. */
    private static final long PUSH_FLOOR = 32L << 20;

    private static final long FASTEST_BYTES_PER_SECOND = 8L << 30;
    private static final int CONCURRENT_STEPS = 8;
    private static final int STEPS_BEFORE_A_LOWER_USE = 3;
    private static final long BURST_MS = 20;

    public enum Use {
        /** No replica can serve the data until this copy ends. An outage is worse than slow reads, so it isn't paced. */
        RESCUE,
        /** The rebuild of a partition that one more fault would take from the region. */
        ENDANGERED,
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
    private final int mostRebuildSteps;
    private final Line[] lines = {new Line(Use.ENDANGERED), new Line(Use.REBUILD), new Line(Use.PUSH)};
    private volatile long bytesPerSecond = FASTEST_BYTES_PER_SECOND;
    private boolean suffered;
    private long harmfulBytesPerSecond;
    private int running;
    private int pushing;
    private double paidUntilMs = Double.NEGATIVE_INFINITY;
    private boolean wakeScheduled;
    private long bytesSinceAdjusted;
    private final Set<Use> usesSinceAdjusted = EnumSet.noneOf(Use.class);
    private long adjustedMs;

    private final class Line {
        final Use use;
        final FairQueue<Runnable> waiting = new FairQueue<>();
        int stepsInARow;

        Line(Use use) {
            this.use = use;
        }

        boolean isDue() {
            return !waiting.isEmpty() && running < mostRebuildSteps && (use != Use.PUSH || pushing < CONCURRENT_STEPS);
        }
    }

    public Budget(Loop loop, boolean unlimited, int stepBytes) {
        this(loop, unlimited, stepBytes, 0);
    }

    /** @param rebuildSteps how many may be under way, if more than the usual few: a receiver's mostly wait for other servers */
    public Budget(Loop loop, boolean unlimited, int stepBytes, int rebuildSteps) {
        mostRebuildSteps = Math.max(CONCURRENT_STEPS, rebuildSteps);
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
        FairQueue<Runnable> queue =
                Arrays.stream(lines).filter(line -> line.use == use).findFirst().orElseThrow().waiting;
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
                    .whenCompleteAsync(
                            (value, failure) -> ended(use, failure == null ? bytes.applyAsLong(value) : 0), loop);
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
            case BUSY -> Math.min(bytesPerSecond + growth(), Math.max(cautious, 2 * used));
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

    /** Whether any bytes have moved since it was last adjusted. */
    public boolean inUse() {
        return bytesSinceAdjusted > 0;
    }

    /** A partition lacks a replica until its rebuild ends, so that doubles its rate while no harm is in sight. A push has time. */
    private long growth() {
        double shareOfHarm = (double) bytesPerSecond / Math.max(1, harmfulBytesPerSecond);
        if (shareOfHarm > 2.0 / 3 && shareOfHarm < 9.0 / 8) {
            return bytesPerSecond / 16;
        }
        boolean rebuilding = usesSinceAdjusted.contains(Use.REBUILD) || usesSinceAdjusted.contains(Use.ENDANGERED);
        return rebuilding && (shareOfHarm < 1.0 / 3 || shareOfHarm > 2) ? bytesPerSecond : bytesPerSecond / 4;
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

    private void ended(Use use, long bytes) {
        pushing -= use == Use.PUSH ? 1 : 0;
        running--;
        bytesSinceAdjusted += bytes;
        charge(bytes - stepBytes);
        admitNext();
    }

    private void charge(long bytes) {
        paidUntilMs = Math.max(paidUntilMs, (double) (loop.nowMs() - BURST_MS)) + 1000.0 * bytes / bytesPerSecond;
    }

    private void admitNext() {
        for (Line line = nextLine(); line != null; line = nextLine()) {
            double owedMs = paidUntilMs - (double) loop.nowMs();
            if (owedMs > 0) {
                wakeAfter((long) Math.ceil(owedMs));
                return;
            }
            for (int i = 0; !lines[i].equals(line); i++) {
                lines[i].stepsInARow = 0;
            }
            line.stepsInARow = Math.min(line.stepsInARow + 1, STEPS_BEFORE_A_LOWER_USE);
            running++;
            pushing += line.use == Use.PUSH ? 1 : 0;
            // In advance, or all the steps that may run together would start together, however low the rate.
            charge(stepBytes);
            line.waiting.remove().run();
        }
    }

    /** The first that hasn't had its steps in a row, or else the last that is due. */
    private @Nullable Line nextLine() {
        Line next = null;
        for (Line line : lines) {
            if (line.isDue() && (next == null || next.stepsInARow >= STEPS_BEFORE_A_LOWER_USE)) {
                next = line;
            }
        }
        return next;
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
