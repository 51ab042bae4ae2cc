package dev.tarn.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Signals;
import dev.tarn.e2e.support.Topics;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.DamagedBackup;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("long")
class RestoreIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<Long> KEYS = List.of(0L, 1L, 2L, 3L, 4L, 5L);
    private static final String SCHEMA = """
        {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "n", "type": "long", "default": 0}]}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final String brokers = cluster.config().nodes(Role.LOG).getFirst().address();
    private final ScheduledExecutorService events = Executors.newSingleThreadScheduledExecutor();
    private final List<Process> processes = new ArrayList<>();
    private final AtomicLong sent = new AtomicLong();

    private String name;
    private String option;

    @TempDir
    Path dir;

    @AfterEach
    void stop() {
        events.shutdownNow();
        processes.forEach(Process::destroyForcibly);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ' ',
            value = {"rewound --id=event", "replayed_once --replay-from=0,0"})
    void eachMessageCountsOnceAfterARestoreThatWasKilledAndRepeatedAndInANewDataset(String name, String option)
            throws Exception {
        this.name = name;
        this.option = option;
        Map<String, Object> settings = Topics.settings(brokers);
        String backup = dir.resolve("all.backup").toString();
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=2", "--schema", SCHEMA);
        try (Admin kafka = Admin.create(settings);
                Producer<String, String> producer =
                        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            RecordDataset rows = client.records(name);
            Topics.create(kafka, new NewTopic(name, 2, (short) 1));
            events.scheduleWithFixedDelay(
                    () -> {
                        KEYS.forEach(key -> producer.send(new ProducerRecord<>(
                                name, key.toString(), "{\"n\":1,\"event\":\"" + key + "-" + sent + "\"}")));
                        sent.incrementAndGet();
                    },
                    0,
                    20,
                    TimeUnit.MILLISECONDS);
            Process ingest = ingest();
            awaitCounts(rows, 10);
            cluster.tarn("export", name, backup);
            for (int undone = 0; undone < 2; undone++) {
                // It wakes in an epoch that has ended, so what it sends next is acknowledged and doesn't count.
                Signals.send("STOP", ingest);
                CommandResult failed = cluster.run("restore", name, DamagedBackup.of(backup), "--confirm");
                Signals.send("CONT", ingest);
                assertThat(failed.stderr()).contains("from now on are kept", "damaged.backup");
                awaitCounts(rows, sent.get());
            }
            rows.writeAsync(KEYS.stream()
                            .map(key -> RecordWrite.add(key, Map.of("n", -1_000_000)))
                            .toList())
                    .join()
                    .requireSaved();
            assertThat(cluster.run("restore", name, backup).stderr()).contains("--confirm");

            Process killed = start("restore", name, backup, "--confirm");
            await().atMost(PATIENCE)
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> client.admin()
                            .state()
                            .getDatasetsOrThrow(name)
                            .getFeeds(0)
                            .getPaused());
            killed.destroyForcibly().waitFor();
            Signals.send("STOP", ingest);
            Process restore = start("restore", name, backup, "--confirm");
            cluster.local()
                    .kill(cluster.local()
                            .nodes(node -> node.role() == Role.SERVER)
                            .subList(0, 1));
            cluster.local().up();
            assertThat(restore.waitFor()).isZero();
            Signals.send("CONT", ingest);
            awaitCounts(rows, sent.get());
            assertThat(cluster.run("rollback", name).exitCode()).isNotZero();

            events.shutdown();
            assertThat(events.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
            awaitCounts(rows, sent.get());
            cluster.tarn("verify", name);

            ingest.destroy();
            ingest.waitFor();
            cluster.tarn("dataset", "delete", name, "--confirm");
            cluster.tarn("dataset", "restore", backup);
            cluster.tarn("restore", name, backup);
            ingest();
            awaitCounts(rows, sent.get());
            cluster.tarn("dataset", "delete", name, "--confirm");
        }
    }

    /** No count may ever pass the messages that were sent, of which one round may be on its way. */
    private void awaitCounts(RecordDataset rows, long least) {
        await().atMost(PATIENCE).during(Duration.ofSeconds(1)).until(() -> {
            List<Long> counts = rows.getAll(KEYS).values().stream()
                    .map(row -> row == null ? 0 : (Long) row.get("n"))
                    .toList();
            assertThat(counts).allMatch(count -> count <= sent.get() + (events.isTerminated() ? 0 : 1));
            return counts.stream().allMatch(count -> count >= least);
        });
    }

    private Process ingest() throws IOException {
        String group = Files.writeString(dir.resolve("consumer.properties"), "group.id=" + name)
                .toString();
        return start(
                "ingest",
                name,
                "--brokers",
                brokers,
                "--topic",
                name,
                "--consumer-config",
                group,
                "--add",
                "n",
                "--ignore-unknown",
                option);
    }

    private Process start(String... command) throws IOException {
        processes.add(cluster.command(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start());
        return processes.getLast();
    }
}
