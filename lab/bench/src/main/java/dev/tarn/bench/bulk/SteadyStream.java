package dev.tarn.bench.bulk;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.KeyPicker;
import dev.tarn.bench.Target;
import dev.tarn.bench.Workload;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Writes values of 15 KB on schedule, each writer on a thread of its own, until it is closed. Saves are timed from when they were due. */
final class SteadyStream implements AutoCloseable {
    private static final long FAILED_MS = 60_000;

    private final Workload values;
    private final Corpus corpus;
    private final Recorder millis = new Recorder(FAILED_MS, 3);
    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong ended = new AtomicLong();
    private final List<Thread> threads;
    private volatile boolean isClosed;

    SteadyStream(List<? extends Target> writers, int perSecond, boolean features) {
        values = Workload.of(
                "keys = 100000\nvalue_bytes = 15000\nbatch_keys = 1\nreads_per_second = 0", "features = " + features);
        corpus = new Corpus(values);
        threads = IntStream.range(0, writers.size())
                .mapToObj(i -> Thread.ofPlatform()
                        .daemon()
                        .start(() -> write(writers.get(i), (double) perSecond / writers.size())))
                .toList();
    }

    private void write(Target writer, double perSecond) {
        SplittableRandom random = new SplittableRandom();
        KeyPicker keys = new KeyPicker(values, random, values.keys());
        for (long next = System.nanoTime(); !isClosed; ) {
            next += (long) (random.nextExponential() * 1e9 / perSecond);
            long due = next;
            LockSupport.parkNanos(due - System.nanoTime());
            long key = keys.pick();
            var _ = writer.write(Corpus.key(key), corpus.value(key, -sent.incrementAndGet()))
                    .whenComplete((_, failure) -> {
                        long tookMs =
                                failure == null ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - due) : FAILED_MS;
                        millis.recordValue(Math.clamp(tookMs, 0, FAILED_MS));
                        ended.incrementAndGet();
                    });
        }
    }

    /** The times of the saves that have ended since the last call. One that failed counts as a minute. */
    Histogram takeMillis() {
        return millis.getIntervalHistogram();
    }

    /** Returns once every write has ended. */
    @Override
    public void close() {
        isClosed = true;
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        while (ended.get() < sent.get()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }
}
