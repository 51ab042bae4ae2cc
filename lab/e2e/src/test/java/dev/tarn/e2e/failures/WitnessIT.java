package dev.tarn.e2e.failures;

import static dev.tarn.e2e.support.Disks.copy;
import static dev.tarn.e2e.support.Disks.dir;
import static dev.tarn.e2e.support.Disks.replace;
import static dev.tarn.e2e.support.Disks.snapshot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.client.RawDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.known.KnownBug;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Servers as witnesses against a log disk that was rolled back, with two log nodes a region. The last cases lose writes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("long")
class WitnessIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final int KEYS_AT_ONCE = 200;

    private static TestCluster cluster;
    private static int written;

    @BeforeAll
    static void start() {
        cluster = TestCluster.create(1, WitnessIT::withSecondLogNodes);
        cluster.local().up();
        cluster.tarn("dataset", "create", "saved", "--bytes", "--partitions", "6");
        writeMore();
    }

    private static ClusterConfig withSecondLogNodes(ClusterConfig config) {
        List<NodeConfig> nodes = new ArrayList<>(config.nodes());
        int port = Layout.onFreePorts(1).firstPort();
        for (NodeConfig first : config.nodes(Role.LOG)) {
            String name = first.region() + "-log-2";
            String dir = Path.of(first.dir()).resolveSibling(name).toString();
            nodes.add(new NodeConfig(name, Role.LOG, first.region(), name, first.host(), first.listen(), port, dir));
            port += NodeConfig.PORTS;
        }
        return new ClusterConfig(config.id(), nodes);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(1)
    void aCrashOfEverythingAndTheLossOfARegionHealsUnaided() {
        cluster.local().kill(cluster.local().nodes());
        launch(cluster.local().nodes(node -> !node.region().equals("west")));
        writeMore();
        assertAllReadable("central");
        cluster.local().up();
    }

    /** Central was one of the last two in sync, and only its clean stop and the notes show that its disks are whole. */
    @Test
    @Order(1)
    void theLogGoesOnWithoutTheRegionThatWasStoppedLast() {
        cluster.local().stop(logs("west"));
        writeMore();
        cluster.local().stop(logs("central"));
        cluster.local().stop(logs("east"));
        launch(logs("central", "west"));
        writeMore();
        assertAllReadable("central");
        cluster.local().up();
    }

    @Test
    @Order(2)
    void theLogWaitsForTheOnlyWitnessWhileReadsGoOn() throws Exception {
        rollEastBackWithCentralAsItsOnlyWitness();
        awaitObjection();
        assertAllReadable("east");

        List<Path> real = new ArrayList<>();
        for (LocalNode node : logs("central")) {
            real.add(Files.move(dir(node), Path.of(dir(node) + ".real")));
        }
        launch(logs("central"));
        eventually(() -> assertThat(cause("central-log-1")).contains("it is empty"));
        awaitObjection();
        cluster.local().kill(logs("central"));
        for (int i = 0; i < real.size(); i++) {
            replace(dir(logs("central").get(i)), real.get(i));
        }

        cluster.local().up();
        writeMore();
        cluster.tarn("verify", "saved");
        List<LocalNode> servers = cluster.local().nodes(node -> node.role() == Role.SERVER);
        cluster.local().kill(servers);
        for (LocalNode server : servers) {
            MoreFiles.deleteRecursively(dir(server), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        cluster.local().up();
        assertAllReadable("west");
    }

    /** No server that answers has read the write, and the disks at hand believe that west was in sync. */
    @Test
    @Order(3)
    void aNoteWithTheServersShowsARollbackToBeforeARegionFellBehind() throws Exception {
        List<LocalNode> servers = cluster.local().nodes(node -> node.role() == Role.SERVER);
        cluster.local().kill(cluster.local().nodes(node -> node.role() != Role.LOG));
        cluster.local().kill(logs("west"));
        snapshotEast();
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config());
                Log log = new KafkaLog(cluster.config(), "east")) {
            eventually(() -> admin.create(Topic.stream(1), 1).get());
            assertThat(log.append(Topic.stream(1), 0, new byte[1]))
                    .as("a write that no server has a note of")
                    .failsWithin(Duration.ofSeconds(5));
        }

        for (LocalNode server : servers) {
            copy(dir(server), Path.of(dir(server) + ".old"));
        }
        launch(servers);
        writeMore();
        cluster.local().kill(cluster.local().nodes());
        for (LocalNode server : servers) {
            Path note = dir(server).resolve("log-note.gz");
            if (Files.exists(note)) {
                Files.copy(note, Path.of(dir(server) + ".old").resolve(note.getFileName()), REPLACE_EXISTING);
            }
            replace(dir(server), Path.of(dir(server) + ".old"));
        }
        for (LocalNode node : logs("east")) {
            replace(dir(node), Path.of(dir(node) + ".old"));
        }
        launch(servers);
        launch(logs("east", "west"));
        eventually(() -> assertThat(cause("east-log-1")).contains("has a note"));
        cluster.local().up();
        assertAllReadable("west");
    }

    @Test
    @Order(4)
    void anOperatorCanGiveTheWritesUpAndTheWitnessStillKeepsThem() throws Exception {
        cluster.local().kill(servers("west"));
        rollEastBackWithCentralAsItsOnlyWitness();
        awaitObjection();
        CommandResult dryRun = cluster.run("log", "override");
        assertThat(dryRun.exitCode()).isOne();
        assertThat(dryRun.stdout())
                .containsPattern("(?s)(unheard|servers don't answer).*"
                        + servers("west").getFirst().name());
        awaitObjection();
        cluster.tarn("log", "override", "--confirm");
        assertThat(cluster.local().start(logs("east", "west"), PATIENCE)).isEmpty();

        String lastKey = "key" + (written - 1);
        launch(logs("central"));
        for (LocalNode witness : logs("central")) {
            eventually(() -> assertThat(cause(witness.name())).contains("has gone on without saved records"));
        }
        assertThat(holds("kafka", lastKey)).isTrue();
        cluster.tarn("log", "override", "--confirm");
        assertThat(cluster.local().start(logs("central"), PATIENCE)).isEmpty();
        assertThat(holds("kafka", lastKey)).isFalse();
        assertThat(holds("kept", lastKey)).isTrue();
    }

    /** West's server has been down since before the lost writes, and all that have them are down now. */
    @Test
    @Order(5)
    void aReplicaThatNeverHadTheLostWritesDoesNotAnswerWithoutThem() {
        eventually(() -> assertThat(cluster.local().nodes(node -> node.role() == Role.CONTROLLER))
                .allMatch(LocalNode::isReady));
        cluster.local().kill(servers("east", "central"));
        launch(servers("west"));
        try (TarnClient client = TarnClient.connect(cluster.config(), "west")) {
            Supplier<Throwable> read =
                    () -> catchThrowable(() -> client.raw("saved").get(key(written - 1)));
            eventually(() -> assertThat(
                            read.get() == null || cluster.run("status").stdout().contains("It can't append to the log"))
                    .isTrue());
            assertThat(read.get()).as("the refusal").isInstanceOf(TarnException.class);
            assertThatThrownBy(() -> client.raw("saved").put(key(0), key(0))).isInstanceOf(TarnException.class);
        } finally {
            launch(servers("east", "central"));
        }
    }

    @Test
    @Order(6)
    void theLostWritesCanBeExportedAndThenWritesGoOn(@TempDir Path dir) throws IOException {
        eventually(() -> assertThat(cluster.run("status").stdout()).contains("The log has lost records"));
        Path file = dir.resolve("saved.jsonl");
        eventually(() -> {
            Files.deleteIfExists(file);
            assertThat(cluster.tarn("export", "saved", file.toString())
                            .path("rows")
                            .asInt())
                    .isEqualTo(written);
        });
        cluster.tarn("dataset", "accept-loss", "saved", "--confirm");
        written -= KEYS_AT_ONCE;
        writeMore();
        assertAllReadable("west");
        eventually(() -> cluster.tarn("verify", "saved"));
    }

    /** It leaves the log waiting, so it comes last. */
    @Test
    @Order(Integer.MAX_VALUE)
    @KnownBug(value = "H13", failsWith = "why two regions with whole log disks save nothing")
    void theLogGoesOnAfterARegionIsLostAndTheOtherServersAreEmptied() throws IOException {
        cluster.local().kill(cluster.local().nodes());
        for (LocalNode server : cluster.local().nodes(node -> node.role() == Role.SERVER)) {
            MoreFiles.deleteRecursively(dir(server), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        launch(cluster.local().nodes(node -> !node.region().equals("west")));

        // No node has a state for `tarn status`, so the dry run of an override gives the cause.
        String emptied = "have lost their disks";
        Awaitility.await()
                .atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> cluster.run("log", "override").stdout().contains(emptied)
                        || logs("east").getFirst().isReady());
        assertThat(logs("east").getFirst().isReady())
                .as("why two regions with whole log disks save nothing: their servers " + emptied)
                .isTrue();
        writeMore();
        assertAllReadable("central");
    }

    /** Leaves east's and west's log nodes running, on disks that look as if central had simply been lost. */
    private static void rollEastBackWithCentralAsItsOnlyWitness() throws Exception {
        cluster.local().kill(logs("west"));
        snapshotEast();
        writeMore();
        assertAllReadable("east");
        cluster.local().kill(logs("east", "central"));
        for (LocalNode node : logs("east")) {
            replace(dir(node), Path.of(dir(node) + ".old"));
        }
        launch(logs("east", "west"));
    }

    private static void snapshotEast() throws Exception {
        for (LocalNode node : logs("east")) {
            node.pause();
        }
        for (LocalNode node : logs("east")) {
            snapshot(dir(node));
            node.resume();
        }
    }

    private static void awaitObjection() {
        for (LocalNode node : logs("east", "west")) {
            eventually(() -> assertThat(cause(node.name())).contains("[central-log-1]", "has read saved records"));
            assertThat(node.isReady()).isFalse();
        }
    }

    private static String cause(String node) {
        JsonNode disks = cluster.tarn("status").path("log_disks");
        return disks.valueStream()
                .filter(row -> row.path("node").asText().equals(node))
                .map(row -> row.path("cause").asText())
                .findFirst()
                .orElse("");
    }

    private static boolean holds(String folder, String text) throws IOException {
        for (LocalNode node : logs("central")) {
            try (Stream<Path> files = Files.walk(dir(node).resolve(folder))) {
                for (Path file :
                        files.filter(path -> path.toString().endsWith(".log")).toList()) {
                    if (new String(Files.readAllBytes(file), UTF_8).contains(text)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static void writeMore() {
        List<Write> writes = IntStream.range(written, written + KEYS_AT_ONCE)
                .mapToObj(i -> Write.put(key(i), key(i)))
                .toList();
        eventually(() -> {
            try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
                client.raw("saved").write(writes);
            }
        });
        written += writes.size();
    }

    private static void assertAllReadable(String region) {
        List<byte[]> keys = IntStream.range(0, written).mapToObj(WitnessIT::key).toList();
        try (TarnClient client = TarnClient.connect(cluster.config(), region)) {
            RawDataset saved = client.raw("saved");
            eventually(() -> assertThat(saved.getAll(keys).values()).containsExactlyElementsOf(keys));
        }
    }

    private static byte[] key(int number) {
        return ("key" + number).getBytes(UTF_8);
    }

    private static void launch(List<LocalNode> nodes) {
        cluster.local().start(nodes, Duration.ZERO);
    }

    private static List<LocalNode> logs(String... regions) {
        return cluster.local()
                .nodes(node -> node.role() == Role.LOG && List.of(regions).contains(node.region()));
    }

    private static List<LocalNode> servers(String... regions) {
        return cluster.local()
                .nodes(node -> node.role() == Role.SERVER && List.of(regions).contains(node.region()));
    }

    private static void eventually(ThrowingRunnable check) {
        Awaitility.await().atMost(PATIENCE).ignoreExceptions().untilAsserted(check);
    }
}
