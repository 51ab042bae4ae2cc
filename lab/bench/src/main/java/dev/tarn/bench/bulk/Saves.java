package dev.tarn.bench.bulk;

import dev.tarn.bench.Corpus;
import dev.tarn.bench.KeyPicker;
import dev.tarn.bench.Target;
import dev.tarn.bench.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** How long streamed writes took to be saved, from when they were due. One that failed counts as a minute. */
record Saves(int p50Ms, int p99Ms) {
    private static final Workload VALUES =
            Workload.of("keys = 100000\nvalue_bytes = 15000\nbatch_keys = 1\nreads_per_second = 0");
    private static final int PER_SECOND = 500;
    private static final long FAILED_MS = 60_000;

    /** Writes for as long as the work lasts. */
    static Saves beside(CompletableFuture<?> work, Target stream) {
        Corpus corpus = new Corpus(VALUES);
        SplittableRandom random = new SplittableRandom();
        KeyPicker keys = new KeyPicker(VALUES, random, VALUES.keys());
        Histogram millis = new AtomicHistogram(FAILED_MS, 3);
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (long next = System.nanoTime(); !work.isDone(); ) {
            next += (long) (random.nextExponential() * 1e9 / PER_SECOND);
            long due = next;
            LockSupport.parkNanos(due - System.nanoTime());
            long key = keys.pick();
            writes.add(stream.write(Corpus.key(key), corpus.value(key, -1L - writes.size()))
                    .handle((_, failure) ->
                            failure == null ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - due) : FAILED_MS)
                    .thenAccept(ms -> millis.recordValue(Math.clamp(ms, 0, FAILED_MS))));
        }
        writes.forEach(CompletableFuture::join);
        return new Saves((int) millis.getValueAtPercentile(50), (int) millis.getValueAtPercentile(99));
    }
}
