package dev.tarn.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** The last release runs its stored cluster, and this build takes that over node by node. */
@Tag("long")
@EnabledIfEnvironmentVariable(
        named = RollingUpgradeIT.RELEASE,
        matches = ".+",
        disabledReason = "It needs that release")
class RollingUpgradeIT {
    static final String RELEASE = "TARN_PREVIOUS_RELEASE";

    private static final int FORMAT = 6;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Release old = new Release(Path.of(System.getenv(RELEASE)));
    private final Expected expected = Expected.of(FORMAT);
    private final List<Program> programs = new ArrayList<>();
    private StoredCluster cluster;
    private Datasets datasets;

    private record Program(Process process, Path log) {
        /** Ends its input, and returns the number that it then prints. */
        long finish() throws Exception {
            assertRuns();
            process.getOutputStream().close();
            String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
            assertThat(process.waitFor()).as(Files.readString(log)).isZero();
            return Long.parseLong(printed.strip());
        }

        void kill() throws Exception {
            assertRuns();
            process.destroyForcibly().waitFor();
        }

        void assertRuns() throws IOException {
            assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
        }
    }

    @BeforeEach
    void startOld() throws IOException {
        cluster = StoredCluster.of(FORMAT);
        datasets = new Datasets(cluster);
        cluster.up(old);
    }

    @AfterEach
    void stop() throws IOException {
        programs.forEach(program -> program.process.destroyForcibly());
        cluster.close();
    }

    @Test
    void itFailsNoReadAndLosesNoWriteAndTheLastReleasesClientsRunOn() throws Exception {
        upgradeUnderTraffic(
                Release.THIS,
                _ -> restart(cluster.local()::stop, Role.LOG, Role.CONTROLLER, Role.SERVER, Role.GATEWAY));
        assertOldProgramsMisreadNothing();
    }

    @Test
    void norIfNodesAreKilledAndARegionIsLostHalfwayUnderOldFeeds() throws Exception {
        upgradeUnderTraffic(old, spark -> {
            restart(cluster.local()::kill, Role.LOG);
            List<LocalNode> lost = cluster.local().nodes(node -> node.region().equals("central"));
            cluster.local().kill(lost);
            awaitBatchesOf(spark);
            // That region comes back on this release, beside the others' old controllers and servers.
            assertThat(cluster.local().start(lost, PATIENCE)).isEmpty();
            awaitBatchesOf(spark);
            awaitIngestion();
            assertThat(cluster.tarn("status").get("upgrade").toString()).contains("Region east needs");
            restart(cluster.local()::kill, Role.CONTROLLER, Role.SERVER, Role.GATEWAY);
        });
    }

    private void upgradeUnderTraffic(Release ofFeeds, ThrowingConsumer<Program> upgrade) throws Exception {
        Program client = start("client", old.java(JavaSession.class));
        Program events = start("events", old.java(SendEvents.class, cluster.broker()));
        Program ingest = start("ingest", datasets.ingest(ofFeeds));
        Program spark = start("spark", ofFeeds.spark(SparkJob.class));
        List<HttpSession> sessions = List.of(
                new HttpSession(cluster.gateways(), "rows", 1_000_000),
                new HttpSession(cluster.gateways(), "rows", 2_000_000),
                new HttpSession(cluster.gateways(), "folded", 1_000_000));
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Integer>> saved = sessions.stream().map(threads::submit).toList();
            try {
                datasets.awaitCheckpoint(old, "folded");
                awaitBatchesOf(spark);
                upgrade.accept(spark);
                cluster.awaitNewestFormat();
                awaitBatchesOf(spark);
            } finally {
                sessions.forEach(session -> session.running = false);
            }
            for (int i = 0; i < sessions.size(); i++) {
                assertThat(saved.get(i).get()).isGreaterThan(10);
                sessions.get(i).checkAll();
            }
        }
        assertThat(client.finish()).isGreaterThan(10);
        expected.ingested += events.finish();
        datasets.assertCounted("ingested", expected.ingested);
        ingest.kill();
        spark.kill();

        // This build takes up from the notes that they leave.
        expected.ingested += Long.parseLong(cluster.run(old.java(SendEvents.class, cluster.broker()))
                .stdout()
                .strip());
        cluster.run(datasets.ingest(Release.THIS, "--once"));
        cluster.run(Release.THIS.spark(SparkJob.class, "once"));
        expected.sparked = datasets.sparkEvents();
        expected.assertAll(datasets).forEach(name -> cluster.tarn("verify", name));

        cluster.tarn("rollback", "rows");
        datasets.assertNight("rows", "first");
        sessions.getFirst().checkAll();
        assertThat(cluster.tarn(old, "get", "rows", "777").at("/values/0/text").asText())
                .isEqualTo("first");
        cluster.tarn(old, "restore", "counted", "counted.backup", "--confirm");
        datasets.assertRows("counted", "{'n':1011}", "{'n':11}");
        cluster.tarn(old, "write", "counted", datasets.fourKeys(100), "--add=n", "--feed=hours", "--run=1");
        datasets.assertRows("counted", "{'n':1111}", "{'n':111}");
        cluster.tarn(old, "push", "rows", datasets.night("third"), "--as-of", cluster.cut("rows"));
        assertThat(cluster.tarn("get", "rows", "7").at("/values/0/text").asText())
                .isEqualTo("third");
    }

    private void assertOldProgramsMisreadNothing() throws Exception {
        Path row = cluster.dir.resolve("row.jsonl");
        cluster.tarn("dataset", "create", "patched", "--key=id", "--partitions=1");
        cluster.tarn(
                "push",
                "patched",
                Files.writeString(row, "{\"id\":1,\"n\":1}\n").toString());
        Path copy = cluster.dir.resolve("embedded");
        Program embedded = start("embedded", old.java(EmbeddedPatched.class, copy.toString()));
        assertThat(embedded.process.getInputStream().read())
                .as("its sign that it reads")
                .isEqualTo('\n');
        cluster.tarn(
                "push",
                "patched",
                Files.writeString(row, "{\"id\":1,\"n\":2}\n").toString(),
                "--patch",
                "--as-of",
                cluster.cut("patched"));

        assertThat(cluster.tarn(old, "get", "patched", "1").at("/values/0/n").asInt())
                .isEqualTo(2);
        assertThat(embedded.finish()).isPositive();
        cluster.run(Release.THIS.java(EmbeddedPatched.class, copy.toString()));

        cluster.tarn("group", "create", "both", "patched", "rows");
        assertThat(cluster.tarn(old, "get", "rows", "7").at("/values/0/text").asText())
                .isEqualTo("third");
        assertThat(cluster.tarn(old, "get", "rows", "7").get("version"))
                .isEqualTo(cluster.tarn(old, "get", "patched", "1").get("version"));
    }

    private void restart(Consumer<List<LocalNode>> end, Role... roles) {
        for (Role role : roles) {
            for (LocalNode node : cluster.nodes(role)) {
                end.accept(List.of(node));
                assertThat(cluster.local().start(List.of(node), PATIENCE)).isEmpty();
            }
        }
    }

    private void awaitBatchesOf(Program spark) throws IOException {
        long before = datasets.sparkEvents();
        await("batches of Spark")
                .atMost(PATIENCE)
                .failFast(spark::assertRuns)
                .until(() -> datasets.sparkEvents() >= before + 3 * SparkJob.ROWS_PER_BATCH);
    }

    private void awaitIngestion() {
        LongSupplier count =
                () -> cluster.tarn("get", "ingested", "0").at("/values/0/n").asLong();
        long before = count.getAsLong();
        await("events of the ingest").atMost(PATIENCE).until(() -> count.getAsLong() >= before + 20);
    }

    private Program start(String name, ProcessBuilder command) throws IOException {
        Path log = cluster.dir.resolve("logs").resolve(name + ".log");
        programs.add(
                new Program(cluster.prepare(command).redirectError(log.toFile()).start(), log));
        return programs.getLast();
    }
}
