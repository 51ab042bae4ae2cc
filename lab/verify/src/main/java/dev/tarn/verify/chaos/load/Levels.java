package dev.tarn.verify.chaos.load;

import static dev.tarn.verify.chaos.load.Heavy.format;

import com.google.common.collect.ImmutableMap;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;

/** Disk, heap, threads and descriptors stop growing. */
final class Levels {
    /** One partition takes 5 MB/s, so that the log, which is deleted 128 MiB at a time, can level off in minutes. */
    private static final String WORKLOAD = """
            partitions = 1
            keys = 4000
            value_bytes = 10_000
            batch_keys = 10
            skew = 0
            reads_per_second = 100
            writes_per_second = 500
            warmup_seconds = 0
            """;

    private static final int STEPS = 20;
    private static final long CHECKPOINT_MS = 15_000;

    /** Steady growth from nothing would put the last third's peak at 1.5 times the middle third's. */
    private static final double MOST_GROWTH = 1.2;

    private static final ImmutableMap<String, ToDoubleFunction<List<LocalNode>>> MEASURES = ImmutableMap.of(
            "disk in MB", Footprint::diskMb,
            "heap in MB", Footprint::heapMb,
            "threads", Footprint::threads,
            "descriptors", Footprint::descriptors);

    private Levels() {}

    static void pushes(Run run) {
        watch(run, DatasetSpec.newBuilder(), true);
    }

    static void stream(Run run) {
        watch(run, DatasetSpec.newBuilder().setCheckpointMs(CHECKPOINT_MS), false);
    }

    private static void watch(Run run, DatasetSpec.Builder spec, boolean pushes) {
        int stepSeconds = run.fullOrShort(30, 9);
        Workload workload = Workload.of(WORKLOAD, "seconds = " + STEPS * stepSeconds);
        Map<String, List<Double>> samples = new LinkedHashMap<>();
        try (Heavy heavy = new Heavy(run, "levels", workload, 1, spec)) {
            CompletableFuture<List<WindowReport>> load = heavy.start(workload);
            long startMs = run.nowMs();
            for (int step = 1; step <= STEPS; step++) {
                if (pushes) {
                    heavy.push();
                }
                sample(run, samples);
                run.sleep(Math.max(0, startMs + 1000L * step * stepSeconds - run.nowMs()));
            }
            heavy.demandNone("No failed read of the load", heavy.finish(load), WindowReport::failedReads);
        }
        samples.forEach((name, values) -> demandLevel(run, name, values));
    }

    private static void sample(Run run, Map<String, List<Double>> samples) {
        for (Role role : List.of(Role.SERVER, Role.LOG, Role.CONTROLLER)) {
            List<LocalNode> nodes = run.bed().nodes(role, Heavy.REGION);
            MEASURES.forEach((name, measure) -> samples.computeIfAbsent(
                            "A region's " + role + " nodes level off: " + name, _ -> new ArrayList<>())
                    .add(measure.applyAsDouble(nodes)));
        }
    }

    private static void demandLevel(Run run, String name, List<Double> values) {
        int third = values.size() / 3;
        double first = Collections.max(values.subList(0, third));
        double middle = Collections.max(values.subList(third, values.size() - third));
        double last = Collections.max(values.subList(values.size() - third, values.size()));
        String peaks = format("peaks by third %,.0f, %,.0f, %,.0f", first, middle, last);
        run.demand().that(name, last <= MOST_GROWTH * Math.max(first, middle), peaks);
    }
}
