package dev.tarn.bench.bulk;

import dev.tarn.bench.Target;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/** How long streamed writes took to be saved, from when they were due. One that failed counts as a minute. */
record Saves(int p50Ms, int p99Ms) {
    private static final int PER_SECOND = 500;

    static Saves of(Histogram millis) {
        return new Saves((int) millis.getValueAtPercentile(50), (int) millis.getValueAtPercentile(99));
    }

    /** Writes for as long as the work lasts. */
    static Saves beside(CompletableFuture<?> work, Target stream) {
        SteadyStream writes = new SteadyStream(List.of(stream), PER_SECOND, false);
        try (writes) {
            var _ = work.handle((_, _) -> true).join();
        }
        return of(writes.takeMillis());
    }
}
