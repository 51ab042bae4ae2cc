package dev.tarn.e2e.failures;

import static dev.tarn.client.TarnClient.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import dev.tarn.client.RawDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.Role;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.ServerNode;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real servers, one in each region, whose disks are small, full, damaged or mixed up. */
@Tag("long")
class ServerDiskIT {
    private static final long DISK_BYTES = 96 << 20;
    /** With a heap that is larger, a sixteenth of this is left for indexes. */
    private static final long MEMORY_BYTES = 128 << 20;

    private static final int KEYS = 100;
    private static final int LARGE_BYTES = 100_000;

    private static TestCluster cluster;
    private static TarnClient client;
    private static TarnClient west;

    @BeforeAll
    static void start() {
        cluster = TestCluster.create(1);
        NodeOptions small = new NodeOptions(
                List.of(),
                List.of(
                        "env",
                        ServerNode.DISK_VARIABLE + "=" + DISK_BYTES,
                        ServerNode.MEMORY_VARIABLE + "=" + MEMORY_BYTES));
        servers().forEach(server -> server.setOptions(small));
        cluster.local().up();
        client = TarnClient.connect(cluster.config(), "east");
        west = TarnClient.connect(cluster.config(), "west");
        create("bystander", 1);
    }

    @AfterAll
    static void stop() {
        west.close();
        client.close();
        cluster.close();
    }

    @Test
    void aDatasetThatOutgrowsItsServersIsRefusedAndOthersGoOn() {
        Dataset dataset = create("growing", 2);
        RawDataset growing = client.raw("growing");
        int saved = 0;
        IntFunction<WriteResult> write =
                i -> growing.writeAsync(List.of(Write.put(key(i), large(i)))).join();
        WriteResult result = write.apply(saved);
        for (; result.saved(); result = write.apply(saved)) {
            assertThat(++saved).isLessThan((int) (DISK_BYTES / LARGE_BYTES));
        }
        assertThat(result.outcome()).isEqualTo(WriteResult.Outcome.REFUSED);
        assertThatThrownBy(result::requireSaved).hasMessageContaining("outgrown the servers' disk");
        assertThat(cluster.run("status", "growing").stdout()).contains("takes no writes");
        // The other two regions are enough to refuse it.
        soon().untilAsserted(() -> assertThat(metric(node("east-controller-1"), "tarn_controller_datasets_outgrown"))
                .isOne());

        int last = saved - 1;
        soon().untilAsserted(() -> assertThat(read(west, "growing", last)).isEqualTo(large(last)));
        assertBystanderGoesOn("beside a large dataset");
        assertThat(state("east")).isEqualTo("healthy");
        assertThat(cluster.run("verify", "growing").stdout()).contains("agree on " + saved + " keys");
        delete(dataset);
    }

    @Test
    void aDatasetWithMoreKeysThanItsServersHaveMemoryForIsRefused() {
        Dataset dataset = create("many", 4);
        int batch = 2_000;
        int saved = 0;
        WriteResult result = writeKeys("many", saved, batch);
        for (; result.saved(); result = writeKeys("many", saved, batch)) {
            saved += batch;
            assertThat(saved).isLessThan(2_000_000);
        }
        assertThatThrownBy(result::requireSaved).hasMessageContaining("outgrown the servers' memory");

        int last = saved - 1;
        soon().untilAsserted(() -> assertThat(read(west, "many", last)).isEqualTo(key(last)));
        assertBystanderGoesOn("beside many keys");
        assertThat(cluster.run("verify", "many").stdout()).contains("agree on " + saved + " keys");
        delete(dataset);
    }

    private static WriteResult writeKeys(String dataset, int first, int count) {
        List<Write> writes = IntStream.range(first, first + count)
                .mapToObj(i -> Write.put(key(i), key(i)))
                .toList();
        return client.raw(dataset).writeAsync(writes).join();
    }

    @Test
    void aServerWhoseDiskWasFullForAMomentTakesABacklogLargerThanItsDisk() throws IOException {
        Dataset dataset = create("churn", 1);
        client.raw("churn").put(key(0), key(0));
        Path filler = fill(node("west-server-1"));
        soon().until(() -> state("west").equals("full"));
        for (int round = 0; round < 120; round++) {
            byte[] value = large(round);
            client.raw("churn")
                    .write(IntStream.range(0, 10)
                            .mapToObj(i -> Write.put(key(i), value))
                            .toList());
        }
        Files.delete(filler);
        soon().until(() -> cluster.run("verify", "churn").stdout().contains("3 replicas agree on 10 keys"));
        soon().until(() -> state("west").equals("healthy"));
        assertThat(read(west, "churn", 9)).isEqualTo(large(119));
        delete(dataset);
    }

    @Test
    void aRegionWhoseDisksAreFullHoldsUpNothingAndCatchesUp() throws IOException {
        Dataset dataset = create("nightly", 2);
        push("nightly", "monday");
        client.raw("nightly").put(key(0), bytes("early"));
        Path filler = fill(node("west-server-1"));
        soon().until(() -> state("west").equals("full"));

        push("nightly", "tuesday");
        client.raw("nightly").put(key(0), bytes("streamed"));
        soon().untilAsserted(() -> assertThat(read(west, "nightly", 0)).isEqualTo(bytes("streamed")));
        assertThat(read(west, "nightly", 1)).isEqualTo(bytes("tuesday"));
        assertBystanderGoesOn("beside a full region");
        soon().until(() -> troubles().stream()
                .anyMatch(trouble -> trouble.path("cause").asText().contains("disk is full")));

        Files.delete(filler);
        soon().until(() -> state("west").equals("healthy") && troubles().isEmpty());
        soon().until(() -> cluster.run("verify", "nightly").stdout().contains("6 replicas agree"));
        delete(dataset);
    }

    @Test
    void aDatasetLargerThanMemoryIsReadFromTheDiskThroughOverwritesAndACrash() {
        Dataset dataset = create("dense", 2);
        int keys = 200;
        PushJob job = await(PushJob.begin(client, "dense", AsOf.parse(cluster.cut("dense")), 0));
        TaskWriter task = job.newTask(8 << 20);
        IntStream.range(0, keys).forEach(i -> task.put(key(i), large(i)));
        await(job.commit(List.of(await(task.finish()))));
        LocalNode server = node("west-server-1");
        soon().until(() -> metric(server, "tarn_server_direct_bytes") >= (long) keys * LARGE_BYTES);
        for (int i = 0; i < 200; i++) {
            client.raw("dense").put(key(i % 50), large(keys + i % 50));
        }
        cluster.local().kill(List.of(server));
        cluster.local().up();

        soon().untilAsserted(() -> {
            try (TarnClient fresh = TarnClient.connect(cluster.config(), "west")) {
                IntStream.range(0, keys)
                        .forEach(i -> assertThat(read(fresh, "dense", i)).isEqualTo(large(i < 50 ? keys + i : i)));
            }
            assertThat(metric(server, "tarn_read_cold_keys_total")).isGreaterThan(keys / 2);
        });
        assertThat(cluster.run("verify", "dense").stdout()).contains("6 replicas agree on " + keys + " keys");
        delete(dataset);
    }

    @Test
    void aPushThatNoRegionHasRoomForIsAbortedAndDeleted() {
        Dataset dataset = create("huge", 2);
        assertThatThrownBy(() -> {
                    PushJob job = await(PushJob.begin(client, "huge", AsOf.parse(cluster.cut("huge")), 0));
                    TaskWriter task = job.newTask(8 << 20);
                    IntStream.range(0, (int) (DISK_BYTES / LARGE_BYTES)).forEach(i -> task.put(key(i), large(i)));
                    await(job.commit(List.of(await(task.finish()))));
                })
                .hasMessageContaining("have no room for it");
        soon().until(() -> files(dataset).noneMatch(file -> file.endsWith("blocks")));
        soon().until(() -> Stream.of("east", "central", "west")
                .allMatch(name -> state(name).equals("healthy")));
        assertBystanderGoesOn("after a large push");
        delete(dataset);
    }

    @Test
    void aPushWithAHugePrefixIsAbortedBeforeItFillsTheServers() {
        cluster.tarn("dataset", "create", "placed", "--key", "member,item", "--place-by", "member");
        Dataset dataset = await(client.admin().addSchema("placed", """
                {"type": "record", "name": "R", "fields": [{"name": "member", "type": "long"},
                  {"name": "item", "type": "long"}, {"name": "v", "type": "bytes"}]}"""));
        PushJob job = await(PushJob.begin(client, "placed", AsOf.parse(cluster.cut("placed")), 0));
        TaskWriter task = job.newTask(8 << 20);
        // Two thirds of the disk: it would fit, but no second version beside it.
        for (int item = 0; item < DISK_BYTES * 2 / 3 / LARGE_BYTES; item++) {
            byte[] row = DatasetCodec.of(dataset).values().fromJava(Map.of("v", large(item)));
            task.putAsync(bytes("7," + item), row)
                    .exceptionally(aborted -> null)
                    .join();
        }
        assertThatThrownBy(() -> await(job.awaitDone())).hasMessageContaining("One value of member has too many rows");
        assertBystanderGoesOn("after a huge prefix");
        soon().until(() -> files(dataset).noneMatch(file -> file.endsWith("blocks")));
        delete(dataset);
    }

    @Test
    void swappedBasesHaltTheirReplicasAndNothingElse() throws IOException {
        Dataset dataset = create("swapped", 2);
        push("swapped", "right");
        LocalNode server = node("west-server-1");
        swapBases(server, dataset);

        soon().until(server::isReady);
        soon().until(() -> troubles().stream()
                        .filter(trouble -> trouble.path("halted").asBoolean())
                        .count()
                == 2);
        assertThat(cluster.run("status").stdout()).contains("west-server-1", "holds the files of");
        assertThat(metric(server, "tarn_server_replicas_halted")).isEqualTo(2);
        IntStream.range(0, KEYS)
                .forEach(i -> assertThat(read(west, "swapped", i)).isEqualTo(bytes("right")));
        assertBystanderGoesOn("beside a halted dataset");
        CommandResult verify = cluster.run("verify", "swapped");
        assertThat(verify.exitCode()).isOne();
        assertThat(verify.stdout()).contains("west-server-1", "has halted");

        swapBases(server, dataset);
        soon().until(() -> cluster.run("verify", "swapped").stdout().contains("6 replicas agree"));
        delete(dataset);
    }

    @Test
    void aHaltFromAnEarlierRunStopsWritesUntilTheLossIsAccepted(@TempDir Path dir) throws IOException {
        Dataset dataset = create("lossy", 1);
        push("lossy", "pushed");
        client.raw("lossy").put(key(0), bytes("streamed"));
        LocalNode server = node("west-server-1");
        cluster.local().stop(List.of(server));
        Path note = blocksOn(server, dataset).getFirst().getParent().resolveSibling("halted-1");
        Files.writeString(note, "The log has lost records: so it seemed");
        cluster.local().up();

        soon().until(() -> writeKeys("lossy", 1, 1).outcome() == WriteResult.Outcome.REFUSED);
        soon().until(() -> cluster.run("status").stdout().contains("so it seemed"));
        assertThat(cluster.tarn("status", "lossy").path("troubles").toString())
                .contains("west-server-1", "so it seemed");
        assertThat(cluster.run("verify", "lossy").exitCode()).isOne();
        assertThat(cluster.run("dataset", "accept-loss", "lossy").stderr()).contains("--confirm");
        assertThat(note).exists();

        soon().until(() -> troubles().stream()
                        .filter(trouble -> trouble.path("halted").asBoolean())
                        .count()
                == 3);
        // Its heartbeat takes the log's end past the halted replicas.
        cluster.tarn("cut", "lossy");
        CommandResult export =
                cluster.run("export", "lossy", dir.resolve("lossy.jsonl").toString());
        assertThat(export.stdout()).as(export.stderr()).contains("Saved " + KEYS + " rows");

        cluster.tarn("dataset", "accept-loss", "lossy", "--confirm");
        soon().until(() -> writeKeys("lossy", 1, 1).saved());
        soon().until(() -> cluster.run("verify", "lossy").stdout().contains("3 replicas agree"));
        assertThat(read(west, "lossy", 0)).isEqualTo(bytes("streamed"));
        delete(dataset);
    }

    @Test
    void aDamagedBaseIsCopiedAgainAndTheStreamStays() throws IOException {
        Dataset dataset = create("damaged", 1);
        push("damaged", "sound");
        LocalNode server = node("west-server-1");
        Path blocks = blocksOn(server, dataset).getFirst();
        Path witness =
                Files.createFile(blocks.resolveSibling("../stream/witness").normalize());
        int at = Files.readString(blocks, ISO_8859_1).indexOf("sound");
        try (RandomAccessFile file = new RandomAccessFile(blocks.toFile(), "rw")) {
            file.seek(at);
            file.write('r');
        }
        IntStream.range(0, KEYS)
                .forEach(i -> assertThat(read(west, "damaged", i)).isEqualTo(bytes("sound")));

        soon().until(() -> !Files.readString(blocks, ISO_8859_1).contains("round"));
        soon().until(() -> cluster.run("verify", "damaged").stdout().contains("3 replicas agree"));
        assertThat(witness).exists();
        Files.delete(witness);
        delete(dataset);
    }

    @Test
    void aRetiredBaseLeavesEveryDiskAlsoThatOfAServerThatWasDown() {
        Dataset dataset = create("secrets", 2);
        push("secrets", "forget me");
        assertThat(holding(dataset, "forget me")).isEqualTo(6);
        LocalNode away = node("central-server-1");
        cluster.local().stop(List.of(away));
        push("secrets", "second");
        push("secrets", "third");
        cluster.local().up();
        soon().until(() -> holding(dataset, "forget me") == 0 && holding(dataset, "third") == 6);
        delete(dataset);
    }

    @Test
    void noOtherUserCanReadANodesFiles() {
        for (LocalNode node : cluster.local().nodes(node -> node.role() != Role.GATEWAY)) {
            soon().untilAsserted(() -> assertThat(walk(dir(node)).filter(Files::isRegularFile))
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .as("%s", file)
                            .endsWith("------")));
        }
    }

    private static Path fill(LocalNode server) throws IOException {
        Path filler = dir(server).resolve("filler");
        try (RandomAccessFile file = new RandomAccessFile(filler.toFile(), "rw")) {
            file.setLength(DISK_BYTES);
        }
        return filler;
    }

    private static void swapBases(LocalNode server, Dataset dataset) throws IOException {
        cluster.local().stop(List.of(server));
        List<Path> bases =
                blocksOn(server, dataset).stream().map(Path::getParent).toList();
        Path aside = Files.move(bases.get(0), dir(server).resolve("aside"));
        Files.move(bases.get(1), bases.get(0));
        Files.move(aside, bases.get(1));
        cluster.local().up();
    }

    private static void assertBystanderGoesOn(String value) {
        client.raw("bystander").put(key(0), bytes(value));
        soon().untilAsserted(() -> assertThat(read(west, "bystander", 0)).isEqualTo(bytes(value)));
    }

    private static Dataset create(String name, int partitions) {
        return await(client.admin()
                .createDataset(
                        DatasetSpec.newBuilder()
                                .setName(name)
                                .setPartitions(partitions)
                                .build(),
                        null));
    }

    private static void delete(Dataset dataset) {
        await(client.admin().deleteDataset(dataset));
        soon().until(() -> files(dataset).findAny().isEmpty());
    }

    private static void push(String dataset, String value) {
        PushJob job = await(PushJob.begin(client, dataset, AsOf.parse(cluster.cut(dataset)), 0));
        TaskWriter task = job.newTask(8 << 20);
        IntStream.range(0, KEYS).forEach(i -> task.put(key(i), bytes(value)));
        await(job.commit(List.of(await(task.finish()))));
    }

    private static byte[] read(TarnClient reader, String dataset, int key) {
        return reader.raw(dataset).getAll(List.of(key(key))).values().getFirst();
    }

    private static String state(String region) {
        return cluster.tarn("status")
                .path("regions")
                .valueStream()
                .filter(row -> row.path("name").asText().equals(region))
                .findFirst()
                .orElseThrow()
                .path("state")
                .asText();
    }

    private static List<JsonNode> troubles() {
        return cluster.tarn("status").path("troubles").valueStream().toList();
    }

    private static long metric(LocalNode node, String name) {
        return (long) node.metrics()
                .orElseThrow()
                .lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    /** How many of the dataset's files, on all servers, hold the text. */
    private static long holding(Dataset dataset, String text) {
        return files(dataset)
                .filter(Files::isRegularFile)
                .filter(file -> {
                    try {
                        return Files.readString(file, ISO_8859_1).contains(text);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .count();
    }

    private static List<Path> blocksOn(LocalNode server, Dataset dataset) {
        return files(dataset)
                .filter(file -> file.startsWith(dir(server)) && file.endsWith("blocks"))
                .toList();
    }

    /** With whatever is in the servers' trash. */
    private static Stream<Path> files(Dataset dataset) {
        String id = HexFormat.of().toHexDigits(dataset.getId());
        return servers().stream()
                .flatMap(server -> walk(dir(server)))
                .filter(file -> file.toString().contains(id) || file.toString().contains("/trash"));
    }

    private static Stream<Path> walk(Path top) {
        return Streams.stream(com.google.common.io.Files.fileTraverser().depthFirstPreOrder(top.toFile()))
                .map(File::toPath);
    }

    private static Path dir(LocalNode node) {
        return cluster.file().resolveSibling(node.config().dir());
    }

    private static LocalNode node(String name) {
        return cluster.local().node(name);
    }

    private static List<LocalNode> servers() {
        return cluster.local().nodes(node -> node.role() == Role.SERVER);
    }

    /** A node may rename a file after it is listed, and AssertJ wraps that exception. */
    private static ConditionFactory soon() {
        return Awaitility.await()
                .atMost(Duration.ofMinutes(2))
                .ignoreExceptionsMatching(failure -> Throwables.getRootCause(failure) instanceof IOException);
    }

    private static byte[] key(int number) {
        return Ints.toByteArray(number);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(ISO_8859_1);
    }

    private static byte[] large(int seed) {
        byte[] value = new byte[LARGE_BYTES];
        new Random(seed).nextBytes(value);
        return value;
    }
}
