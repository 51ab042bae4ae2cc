package dev.tarn.e2e.failures;

import static dev.tarn.e2e.support.Disks.dir;
import static dev.tarn.e2e.support.SmallCluster.soon;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.e2e.support.Disks;
import dev.tarn.e2e.support.SmallCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.Server;
import dev.tarn.proto.WitnessList;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.rules.WitnessRules;
import dev.tarn.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** East is a dataset's home, and has enough servers for a list of witnesses. */
@Tag("long")
class LargeHomeRegionIT {
    private static final Queue<byte[]> SAVED = new ConcurrentLinkedQueue<>();
    private static final AtomicLong KEYS = new AtomicLong();
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.create(
                33,
                all -> SmallCluster.only(
                        all,
                        node -> node.name().startsWith("east-server")
                                || (node.role() != Role.GATEWAY && node.name().endsWith("-1"))));
        cluster.local().up();
        cluster.tarn("dataset", "create", "saved", "--bytes", "--partitions=6", "--home=east");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** Prints how long writes stall, which is too dependent on the machine to assert. */
    @Test
    void writesFromAbroadOutlastTheHomeRegionWhichThenLeadsAgain() throws Exception {
        List<LocalNode> home = cluster.local().nodes(node -> node.region().equals("east"));
        Queue<CompletableFuture<WriteResult>> writes = new ConcurrentLinkedQueue<>();
        LongAccumulator slowestNanos = new LongAccumulator(Math::max, 0);
        try (TarnClient client = TarnClient.connect(cluster.config(), "central");
                Admin kafka = new KafkaClients(cluster.config()).admin()) {
            soon().until(() -> write(client).join().saved());
            String topic = new KafkaLayout(cluster.config())
                    .name(Topic.stream(client.admin().describe("saved").join()));
            soon().until(() -> leaders(kafka, topic).equals(Set.of("east")));
            try (ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
                var _ = load.scheduleAtFixedRate(
                        () -> {
                            long sentNanos = System.nanoTime();
                            writes.add(write(client)
                                    .whenComplete((_, _) -> slowestNanos.accumulate(System.nanoTime() - sentNanos)));
                        },
                        0,
                        10,
                        TimeUnit.MILLISECONDS);
                awaitMoreSaves();
                cluster.local().kill(home);
                soon().until(() -> !leaders(kafka, topic).contains("east"));
                awaitMoreSaves();
                assertAllReadable("west");

                cluster.local().up();
                soon().until(() -> leaders(kafka, topic).equals(Set.of("east")));
                awaitMoreSaves();
            }
            writes.forEach(write -> write.join().requireSaved());
        }
        System.out.printf(
                "Losing the home region stalled writes for %d ms%n", TimeUnit.NANOSECONDS.toMillis(slowestNanos.get()));
        cluster.config().regions().forEach(LargeHomeRegionIT::assertAllReadable);
    }

    /** All other servers forget the note too, and no server remembers having read the write. */
    @Test
    void theListedWitnessesAloneShowThatALogDiskWasRolledBack() throws Exception {
        List<String> listed;
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            listed = soon()
                    .until(() -> WitnessRules.of(client.admin().state(), "east"), WitnessList::getAlone)
                    .getServersList()
                    .stream()
                    .map(Server::getName)
                    .toList();
        }
        LocalNode east = cluster.local().node("east-log-1");
        LocalNode west = cluster.local().node("west-log-1");
        List<LocalNode> servers = cluster.local().nodes(node -> node.role() == Role.SERVER);
        saveMore();
        assertAllReadable("east");
        cluster.local().kill(cluster.local().nodes(node -> node.role() == Role.CONTROLLER));
        cluster.local().stop(servers);
        cluster.local().kill(List.of(west));
        east.pause();
        Disks.snapshot(dir(east));
        east.resume();
        for (LocalNode server : servers) {
            Disks.copy(dir(server), old(server));
        }

        cluster.local().start(servers, Duration.ZERO);
        saveMore();
        cluster.local().kill(cluster.local().nodes());
        for (LocalNode server : servers) {
            Path note = dir(server).resolve("log-note.gz");
            if (listed.contains(server.name()) && Files.exists(note)) {
                Files.copy(note, old(server).resolve(note.getFileName()), REPLACE_EXISTING);
            }
            Disks.replace(dir(server), old(server));
        }
        Disks.replace(dir(east), old(east));

        cluster.local().start(servers, Duration.ZERO);
        cluster.local().start(List.of(east, west), Duration.ZERO);
        for (LocalNode log : List.of(east, west)) {
            soon().untilAsserted(() ->
                    assertThat(SmallCluster.log(log)).containsPattern("(" + String.join("|", listed) + ") has a note"));
            assertThat(log.isReady()).isFalse();
        }
        cluster.local().up();
        cluster.config().regions().forEach(LargeHomeRegionIT::assertAllReadable);
    }

    private static Set<String> leaders(Admin kafka, String topic) throws Exception {
        return kafka.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions().stream()
                .map(partition -> partition.leader().rack())
                .collect(Collectors.toSet());
    }

    private static CompletableFuture<WriteResult> write(TarnClient client) {
        List<byte[]> keys = Stream.generate(() -> Longs.toByteArray(KEYS.incrementAndGet()))
                .limit(20)
                .toList();
        return client.raw("saved")
                .writeAsync(Lists.transform(keys, key -> Write.put(key, key)))
                .thenApply(result -> {
                    if (result.saved()) {
                        SAVED.addAll(keys);
                    }
                    return result;
                });
    }

    private static Path old(LocalNode node) {
        return Path.of(dir(node) + ".old");
    }

    private static void saveMore() {
        soon().until(() -> {
            try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
                return write(client).join().saved();
            }
        });
    }

    private static void awaitMoreSaves() {
        int before = SAVED.size();
        soon().until(() -> SAVED.size() > before + 4_000);
    }

    private static void assertAllReadable(String region) {
        try (TarnClient client = TarnClient.connect(cluster.config(), region)) {
            for (List<byte[]> keys : Lists.partition(List.copyOf(SAVED), 5_000)) {
                soon().untilAsserted(() -> assertThat(
                                client.raw("saved").getAll(keys).values().toArray())
                        .isEqualTo(keys.toArray()));
            }
        }
    }
}
