package dev.tarn.bench.clients;

import dev.tarn.bench.Corpus;
import dev.tarn.bench.Workload;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ValueViews;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Times one caller's reads in a closed loop. */
final class ReadCost {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final RawDataset dataset;
    private final List<byte[]> keys;
    private int next;

    ReadCost(RawDataset dataset, Workload data) {
        this.dataset = dataset;
        keys = new ArrayList<>(
                LongStream.range(0, data.keys()).mapToObj(Corpus::key).toList());
    }

    List<byte[]> nextKeys(int count) {
        next = next + 2 * count > keys.size() ? 0 : next + count;
        return keys.subList(next, next + count);
    }

    /** The CPU time of all of this process's Java threads, the kernel's share included. */
    long nanosPerKey(int batchKeys, int readsAtOnce, Duration time) {
        long cpuBefore = cpuNanos();
        long read = 0;
        for (long endNanos = System.nanoTime() + time.toNanos(); System.nanoTime() < endNanos; read += readsAtOnce) {
            CompletableFuture<?>[] reads = new CompletableFuture<?>[readsAtOnce];
            Arrays.setAll(
                    reads,
                    _ -> dataset.getViewsAsync(nextKeys(batchKeys), ReadOptions.DEFAULT)
                            .thenAccept(ValueViews::close));
            CompletableFuture.allOf(reads).join();
        }
        return (cpuNanos() - cpuBefore) / (read * batchKeys);
    }

    Histogram blockingMicros(int batchKeys, Duration time) {
        Histogram micros = new Histogram(3);
        long endNanos = System.nanoTime() + time.toNanos();
        for (long startNanos = System.nanoTime(); startNanos < endNanos; startNanos = System.nanoTime()) {
            dataset.getAll(nextKeys(batchKeys));
            micros.recordValue((System.nanoTime() - startNanos) / 1000);
        }
        return micros;
    }

    static long threadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    static long cpuNanos() {
        return Arrays.stream(THREADS.getAllThreadIds())
                .map(THREADS::getThreadCpuTime)
                .sum();
    }
}
