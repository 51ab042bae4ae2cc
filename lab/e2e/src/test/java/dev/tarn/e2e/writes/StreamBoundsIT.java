package dev.tarn.e2e.writes;

import static dev.tarn.client.TarnClient.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.VerifyReport;
import dev.tarn.client.Write;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Legal writes that once killed, wedged or split real servers. No server may die, and all regions must agree. */
@Tag("long")
class StreamBoundsIT {
    private static final String NAME = "bounded";
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"},
              {"name": "a", "type": "string", "default": ""}, {"name": "b", "type": "string", "default": ""},
              {"name": "c", "type": "string", "default": ""}, {"name": "d", "type": "string", "default": ""},
              {"name": "e", "type": "string", "default": ""}, {"name": "n", "type": "int", "default": 0}]}""";
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration FRESH = Duration.ofSeconds(10);
    private static final int REQUEST = 10_000;

    private static TestCluster cluster;
    private static TarnClient client;
    private static int heapMib;

    private final Session session = new Session();
    private final RecordDataset rows = client.records(NAME);

    @BeforeAll
    static void start() {
        cluster = TestCluster.create(1);
        useHeaps(256);
        // The rows must be as large in the stores as they look.
        System.setProperty("tarn.client.compressWrites", "false");
        try {
            client = TarnClient.connect(cluster.config(), "east");
        } finally {
            System.clearProperty("tarn.client.compressWrites");
        }
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @AfterEach
    void noServerHasDied() {
        assertThat(servers()).allMatch(LocalNode::isUp);
        await(client.admin().deleteDataset(NAME));
    }

    @Test
    void manySetsOnALargeRowCostTheirOwnSize() {
        create(records());
        write(1, _ -> RecordWrite.put(1, Map.of("a", "x".repeat(1 << 20))));
        write(5_000, i -> RecordWrite.set(1, Map.of("n", i)));
        assertThat(read(rows, 1).get("n")).isEqualTo(4_999);
        assertAllAgree(1);
        assertThat(servers())
                .allSatisfy(server -> assertThat(streamBytes(server)).isLessThan(2 << 20));
    }

    @Test
    void oneSetOnEachOfManyLargeRowsReachesAWipedServer() {
        create(records());
        for (int from = 0; from < REQUEST; from += 1_000) {
            int first = from;
            write(1_000, i -> RecordWrite.put(first + i, Map.of("a", "x".repeat(15_000))));
        }
        write(REQUEST, i -> RecordWrite.set(i, Map.of("n", i)));
        wipe(servers().subList(0, 1));
        assertThat(read(rows, 9_999).get("n")).isEqualTo(9_999);
        assertAllAgree(REQUEST);
    }

    @Test
    void aRowLargerThanAnyWriteIsKeptThroughCheckpoints() {
        useHeaps(1024);
        create(records().setCheckpointMs(4_000));
        for (String field : List.of("a", "b", "c", "d")) {
            write(1, _ -> RecordWrite.set(1, Map.of(field, field.repeat(13 << 20))));
        }
        assertThat(read(rows, 1).get("d").toString()).hasSize(13 << 20);
        write(1, _ -> RecordWrite.set(1, Map.of("e", "e".repeat(13 << 20), "n", 5)));
        awaitTrimmedPast(session.position(0));
        wipe(servers());

        assertThatThrownBy(() -> read(rows, 1))
                .isInstanceOfSatisfying(
                        TarnException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
        assertThat(read(rows.select("n"), 1).get("n")).isEqualTo(5);
        assertThat(read(rows.select("a"), 1).get("a").toString()).hasSize(13 << 20);
    }

    @Test
    void millionsOfKeysFitASmallHeap() {
        useHeaps(256);
        create(DatasetSpec.newBuilder());
        int keys = 3_000_000;
        putKeys(keys, new byte[8]);
        assertAllAgree(keys);
        cluster.local().kill(servers());
        cluster.local().up();
        assertThat(client.raw(NAME).get(Ints.toByteArray(keys - 1), patient()).value())
                .hasSize(8);
    }

    @Test
    void aCheckpointOfManyKeysFitsASmallHeap() {
        useHeaps(256);
        create(DatasetSpec.newBuilder().setCheckpointMs(6_000));
        int keys = 800_000;
        putKeys(keys, new byte[300]);
        Awaitility.await().atMost(PATIENCE).until(() -> {
            Dataset dataset = await(client.admin().describe(NAME));
            return States.push(dataset, States.currentVersion(dataset).getPushId())
                    .filter(push -> States.keys(dataset, push) == keys)
                    .isPresent();
        });
        assertThat(client.raw(NAME).get(Ints.toByteArray(0), patient()).value()).hasSize(300);
    }

    @Test
    void writesStayFreshWhileManyUpdatedKeysAreVerified() {
        create(records());
        int keys = 600_000;
        for (int from = 0; from < keys; from += REQUEST) {
            int first = from;
            write(REQUEST, i -> RecordWrite.set(first + i, Map.of("n", i)));
        }
        read(rows, 0);
        CompletableFuture<VerifyReport> verified = client.admin().verify(NAME);
        for (int round = 0; !verified.isDone(); round++) {
            Map<String, Integer> fields = Map.of("n", round);
            write(1, _ -> RecordWrite.set(0, fields));
            assertThat(rows.get(0, patient().withTimeout(FRESH)).value().get("n"))
                    .isEqualTo(round);
        }
        assertThat(await(verified).differing()).isEmpty();
        assertThat(await(verified).keys()).isEqualTo(keys);
    }

    @Test
    void allServersLoseTheEndsOfTheirStreamFilesAndKeepTheirBases(@TempDir Path dir) throws IOException {
        create(records());
        Path pushed = Files.writeString(dir.resolve("rows.jsonl"), """
                {"id": 0, "a": "pushed", "b": "", "c": "", "d": "", "e": "", "n": 1000}""");
        cluster.tarn("push", NAME, pushed.toString(), "--as-of", cluster.cut(NAME));
        for (int round = 0; round < 30; round++) {
            write(1_000, i -> RecordWrite.set(i % 50, Map.of("b", "x".repeat(200))));
            write(1, _ -> RecordWrite.add(0, Map.of("n", 1)));
        }
        assertAllAgree(50);
        cluster.local().kill(servers());
        Map<Path, Long> bases = new HashMap<>();
        Random random = new Random(1);
        for (Path file : servers().stream().flatMap(StreamBoundsIT::files).toList()) {
            if (file.endsWith("blocks")) {
                bases.put(file, file.toFile().lastModified());
            } else if (file.toString().endsWith(".seg") && random.nextBoolean()) {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    channel.truncate(random.nextLong(channel.size()));
                }
            }
        }
        cluster.local().up();

        assertThat(read(rows, 0).get("n")).isEqualTo(1030);
        assertAllAgree(50);
        assertThat(bases)
                .isNotEmpty()
                .allSatisfy(
                        (file, time) -> assertThat(file.toFile().lastModified()).isEqualTo(time));
    }

    @Test
    void aDeletedValueLeavesTheServersDisks() {
        create(records().setCheckpointMs(2_000));
        write(1, _ -> RecordWrite.put(1, Map.of("a", "a put secret")));
        write(1, _ -> RecordWrite.set(1, Map.of("b", "a set secret")));
        awaitTrimmedPast(session.position(0));
        assertThat(read(rows, 1).get("b")).hasToString("a set secret");
        write(1, _ -> RecordWrite.delete(1));
        awaitTrimmedPast(session.position(0));
        Awaitility.await()
                .atMost(Duration.ofSeconds(60))
                .ignoreException(UncheckedIOException.class)
                .until(() -> servers().stream().flatMap(StreamBoundsIT::files).noneMatch(StreamBoundsIT::holdsSecret));
    }

    private static DatasetSpec.Builder records() {
        return DatasetSpec.newBuilder().addKeyColumns("id");
    }

    private static void create(DatasetSpec.Builder spec) {
        spec.setName(NAME).setPartitions(1);
        await(client.admin().createDataset(spec.build(), spec.getKeyColumnsCount() == 0 ? null : SCHEMA));
    }

    private void write(int count, IntFunction<RecordWrite> write) {
        await(rows.writeAsync(IntStream.range(0, count).mapToObj(write).toList(), session))
                .requireSaved();
    }

    private void putKeys(int keys, byte[] value) {
        List<CompletableFuture<Void>> sent = new ArrayList<>();
        for (int first = 0; first < keys; first += REQUEST) {
            if (sent.size() >= 4) {
                await(sent.removeFirst());
            }
            List<Write> writes = IntStream.range(first, first + REQUEST)
                    .mapToObj(key -> Write.put(Ints.toByteArray(key), value))
                    .toList();
            sent.add(client.raw(NAME).writeAsync(writes).thenAccept(result -> result.requireSaved()));
        }
        sent.forEach(TarnClient::await);
    }

    private GenericRecord read(RecordDataset dataset, int key) {
        return dataset.get(key, patient()).value();
    }

    private ReadOptions patient() {
        return ReadOptions.in(session).withTimeout(PATIENCE);
    }

    private static void assertAllAgree(long keys) {
        Awaitility.await().atMost(PATIENCE).untilAsserted(() -> {
            VerifyReport report = await(client.admin().verify(NAME));
            assertThat(report.differing()).isEmpty();
            assertThat(report.unchecked()).isEmpty();
            assertThat(report.keys()).isEqualTo(keys);
        });
    }

    private static void awaitTrimmedPast(long position) {
        Awaitility.await()
                .atMost(PATIENCE)
                .until(() -> await(client.admin().describe(NAME)).getTrim(0) >= position);
    }

    private static List<LocalNode> servers() {
        return cluster.local().nodes(node -> node.role() == Role.SERVER);
    }

    private static void useHeaps(int mib) {
        if (heapMib != mib) {
            heapMib = mib;
            cluster.local().kill(servers());
            List<String> flags = List.of("-Xms" + mib + "m", "-Xmx" + mib + "m");
            servers().forEach(server -> server.setOptions(new NodeOptions(flags, List.of())));
            cluster.local().up();
        }
    }

    private static void wipe(List<LocalNode> victims) {
        cluster.local().kill(victims);
        for (LocalNode server : victims) {
            try {
                MoreFiles.deleteRecursively(Path.of(server.config().dir()), RecursiveDeleteOption.ALLOW_INSECURE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        cluster.local().up();
    }

    private static long streamBytes(LocalNode server) {
        String id =
                HexFormat.of().toHexDigits(await(client.admin().describe(NAME)).getId());
        return files(server)
                .filter(file -> file.toString().contains(id))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private static Stream<Path> files(LocalNode server) {
        try (Stream<Path> all = Files.walk(Path.of(server.config().dir()))) {
            return all.filter(Files::isRegularFile).toList().stream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean holdsSecret(Path file) {
        try {
            return Files.readString(file, ISO_8859_1).contains(" secret");
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
