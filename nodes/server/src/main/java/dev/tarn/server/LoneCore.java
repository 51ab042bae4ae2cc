package dev.tarn.server;

import dev.tarn.net.Turns;
import dev.tarn.protocol.get.GetService;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Shares a server's only core in small pieces. Left alone, Linux lets another thread keep it for a whole timer tick,
 * which is most of a read's 5 ms. It also chooses anew whenever a thread wakes, so while there are reads, one wakes often.
 *
 * <p>The feed and the quick compiler get a lower priority, which spreads their bursts out. The optimising compiler runs
 * only while nothing else wants to, so that a read displaces it at once. That alone could leave a busy server in slow
 * code for ever. So once reads have been late for a while, they pause for it after every millisecond. Any sooner, and
 * the pauses themselves would tip a nearly full server over.
 */
final class LoneCore implements GetService {
    private static final Pattern BACKGROUND_THREAD =
            Pattern.compile("tarn-(server|live|log|caller)|kafka-|C1 Compiler|Notification");
    private static final int BACKGROUND_NICE = 10;
    private static final Duration WATCH_PERIOD = Duration.ofMillis(100);
    private static final Duration WAKE_PERIOD = Duration.ofNanos(800_000);
    private static final long LATE_NANOS = 5_000_000;
    private static final long LATE_FOR_NANOS = 100_000_000;
    private static final int WATCHES_PER_SCAN = 20;
    private static final long READS_TURN_NANOS = 1_000_000;
    private static final long COMPILER_TURN_NANOS = 600_000;

    private final GetService reads;
    private volatile boolean compilerHasWork;
    private volatile boolean hasReads;

    // A lone core has one network thread, and only that touches these.
    private long turnStartNanos;
    private long onTimeNanos = System.nanoTime();
    private boolean late;

    // Only the watcher touches these.
    private final Set<Path> known = new HashSet<>();
    private @Nullable Path compiler;

    private LoneCore(GetService reads) {
        this.reads = reads;
    }

    /** The reads as they are, unless the process has one core. */
    static GetService share(GetService reads) {
        if (Runtime.getRuntime().availableProcessors() > 1 || !Scheduling.isSupported()) {
            return reads;
        }
        LoneCore core = new LoneCore(reads);
        Scheduling.withShortSlices(
                () -> Thread.ofPlatform().daemon().name("tarn-core-watch").start(core::watch));
        return core;
    }

    @Override
    public void serve(ByteBuf request, Exchange exchange) {
        if (late && compilerHasWork && System.nanoTime() - turnStartNanos > READS_TURN_NANOS) {
            LockSupport.parkNanos(COMPILER_TURN_NANOS);
            turnStartNanos = System.nanoTime();
        }
        if (!hasReads) {
            hasReads = true;
        }
        reads.serve(request, exchange);
    }

    @Override
    public void flush() {
        reads.flush();
        long nowNanos = System.nanoTime();
        if (Turns.ofThisThread().waitedNanos() < LATE_NANOS) {
            onTimeNanos = nowNanos;
        }
        late = nowNanos - onTimeNanos > LATE_FOR_NANOS;
    }

    private void watch() {
        for (long round = 0; ; round++) {
            try {
                if (round % WATCHES_PER_SCAN == 0) {
                    rankNewThreads();
                }
                compilerHasWork = compiler != null
                        && Files.readString(compiler.resolve("stat")).contains(") R ");
            } catch (IOException _) {
                // A thread ended meanwhile.
            }
            awaitNextRound();
        }
    }

    private void awaitNextRound() {
        Duration sleep = hasReads ? WAKE_PERIOD : WATCH_PERIOD;
        hasReads = false;
        for (long wakes = WATCH_PERIOD.dividedBy(sleep); wakes > 0; wakes--) {
            LockSupport.parkNanos(sleep.toNanos());
        }
    }

    private void rankNewThreads() throws IOException {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            Set<Path> alive = new HashSet<>();
            for (Path thread : threads) {
                alive.add(thread);
                if (known.add(thread)) {
                    rank(thread);
                }
            }
            known.retainAll(alive);
        }
    }

    private void rank(Path thread) throws IOException {
        String name = Files.readString(thread.resolve("comm"));
        int id = Integer.parseInt(String.valueOf(thread.getFileName()));
        if (name.startsWith("C2 Compiler")) {
            compiler = thread;
            Scheduling.runOnlyWhenIdle(id);
        } else if (BACKGROUND_THREAD.matcher(name).lookingAt()) {
            Scheduling.setNice(id, BACKGROUND_NICE);
        }
    }
}
