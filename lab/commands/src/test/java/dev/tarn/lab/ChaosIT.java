package dev.tarn.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.tarn.local.Layout;
import dev.tarn.verify.chaos.Chaos;
import dev.tarn.verify.chaos.Finding;
import dev.tarn.verify.chaos.Outcome;
import dev.tarn.verify.chaos.Scenario;
import dev.tarn.verify.chaos.scenario.Scenarios;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * The short form of every scenario, on as many clusters side by side as the machine can carry. Its bounds in time hold
 * only for nodes that get a core, so it is in a module that is built after the other end-to-end tests.
 */
@EnabledOnOs(OS.LINUX)
@Tag("long")
class ChaosIT {
    private static final int CORES_PER_CLUSTER = 8;
    private static final int MOST_CLUSTERS = 4;
    private static final Chaos.Settings SETTINGS = new Chaos.Settings(Path.of("target", "clusters", "chaos"), 1, true);

    private record Job(Scenario scenario, CompletableFuture<Outcome> outcome) {}

    @TestFactory
    Stream<DynamicTest> everyPromiseHolds() {
        List<Job> jobs = Scenarios.ALL.stream()
                .map(scenario -> new Job(scenario, new CompletableFuture<>()))
                .toList();
        Queue<Job> waiting = new ConcurrentLinkedQueue<>(jobs);
        int clusters = Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_PER_CLUSTER, 1, MOST_CLUSTERS);
        for (int i = 0; i < clusters; i++) {
            Layout layout = Layout.onFreePorts(Layout.DEFAULT_SERVERS);
            Thread.ofPlatform().start(() -> work(waiting, layout));
        }
        return jobs.stream()
                .map(job -> dynamicTest(
                        job.scenario().name(), () -> judge(job.outcome().join())));
    }

    private static void work(Queue<Job> waiting, Layout layout) {
        try (Chaos chaos = new Chaos(SETTINGS, layout, _ -> {})) {
            for (Job job = waiting.poll(); job != null; job = waiting.poll()) {
                Scenario scenario = job.scenario();
                job.outcome().completeAsync(() -> chaos.run(scenario), Runnable::run);
            }
        }
    }

    static void judge(Outcome outcome) {
        System.out.println(outcome.text());
        assertThat(outcome.status()).as(outcome::text).isNotEqualTo(Outcome.Status.FAILED);
        boolean whole = outcome.findings().stream().allMatch(finding -> finding.status() == Finding.Status.MET);
        // A developer's machine may lack the cores or a tool. CI's must not.
        if (Boolean.parseBoolean(System.getenv("CI"))) {
            assertThat(whole).as(outcome::text).isTrue();
        }
        assumeTrue(whole, outcome::text);
    }
}
