package dev.tarn.bench.bulk;

import dev.tarn.bench.Benchmark;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures the paths that move data in bulk, with the regions far apart. */
public final class BulkBench {
    private static final int LARGE_VALUE_BYTES = 15_000;

    public enum Part {
        BUSY,
        ENCODE,
        PUSH,
        REBUILD,
        REFILL,
        STREAM
    }

    /**
     * What to run.
     *
     * @param partitions there is a push for each number
     * @param shuffled whether each task of a push writes only some partitions
     * @param home of the dataset that is written beside the push, or empty
     * @param features whether the busy stream's values compress
     * @param othersDir where all nodes but the first log node keep their files, if not beside its own
     */
    public record Settings(
            Set<Part> parts,
            int linkMbit,
            int pushMb,
            List<Integer> partitions,
            boolean shuffled,
            int rebuildMb,
            int updatesPerSecond,
            int updateBytes,
            int streamSeconds,
            String home,
            int busyWrites,
            boolean features,
            boolean tls,
            @Nullable Path othersDir) {}

    private BulkBench() {}

    /** Call it in the namespace that {@link Links} made for the folder. */
    public static Figures run(Path dir, Settings settings, Consumer<String> progress) throws IOException {
        Figures figures = new Figures(progress);
        TarnTarget.holdValues(false);
        if (settings.parts().contains(Part.ENCODE)) {
            Encoding.measure(dir.resolve("input"), figures);
        }
        if (settings.parts().equals(Set.of(Part.ENCODE))) {
            return figures;
        }
        try (FarCluster cluster = new FarCluster(dir, settings)) {
            if (settings.parts().contains(Part.BUSY)) {
                BusyLog.measure(cluster, settings, figures, progress);
            }
            if (settings.parts().contains(Part.PUSH)) {
                LogPush.measure(cluster, settings, figures);
            }
            if (settings.parts().contains(Part.STREAM)) {
                stream(cluster, settings, figures, progress);
            }
            if (settings.parts().contains(Part.REFILL)) {
                LogRefill.measure(cluster, settings, figures);
            }
            if (settings.parts().contains(Part.REBUILD)) {
                Rebuild.measure(cluster, settings.rebuildMb(), figures);
            }
        }
        return figures;
    }

    /** New data of that size, read at 5,000 keys a second for one window. */
    static Workload largeValues(int megabytes) {
        return Workload.of("""
                seed = %d
                keys = %d
                value_bytes = %d
                batch_keys = 10
                reads_per_second = 500
                warmup_seconds = 0
                seconds = 10
                """.formatted(
                        System.currentTimeMillis(), megabytes * 1_000_000L / LARGE_VALUE_BYTES, LARGE_VALUE_BYTES));
    }

    /** Updates beside reads, and a push of the same dataset a third of the way in. */
    private static void stream(FarCluster cluster, Settings settings, Figures figures, Consumer<String> progress) {
        Workload workload = Workload.of("""
                seed = %d
                keys = %d
                partitions = 12
                value_bytes = %d
                batch_keys = 20
                reads_per_second = 500
                writes_per_second = %d
                seconds = %d
                events = [{ at_second = %d, action = "push" }]
                """.formatted(
                        System.currentTimeMillis(),
                        200_000_000 / Math.max(200, settings.updateBytes()),
                        settings.updateBytes(),
                        settings.updatesPerSecond(),
                        settings.streamSeconds(),
                        settings.streamSeconds() / 3));
        List<WindowReport> windows = Benchmark.runAwaitingRoom(
                        workload, cluster.local().config(), FarCluster.HOME, progress)
                .windows();
        // A writer that was slowed down ends late.
        double seconds = settings.streamSeconds() + windows.getLast().saveP99Ms() / 1000;
        figures.put(
                "stream_updates_per_second",
                windows.stream()
                                .mapToDouble(WindowReport::writesPerSecond)
                                .average()
                                .orElseThrow()
                        * settings.streamSeconds()
                        / seconds);
        figures.putWorst("stream_save_p99_ms", windows, WindowReport::saveP99Ms);
        figures.putWorst("stream_readable_p99_ms", windows, WindowReport::readableP99Ms);
        figures.putLoad("stream", windows);
    }
}
