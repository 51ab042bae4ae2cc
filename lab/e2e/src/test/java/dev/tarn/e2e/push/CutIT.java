package dev.tarn.e2e.push;

import static dev.tarn.client.TarnClient.await;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.Advice;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which streamed writes a push hides. Each push has only the key -1. */
@Tag("long")
class CutIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [
              {"name": "id", "type": "int"}, {"name": "text", "type": "string"}]}""";
    private static final int TIME_INDEX_ENTRY_BYTES = 12;

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final TarnClient client = TarnClient.connect(cluster.config(), "east");
    private final Session session = new Session();

    @TempDir
    Path temp;

    @AfterEach
    void close() {
        client.close();
    }

    @Test
    void aCutHidesExactlyTheWritesBeforeIt() throws IOException {
        create("exact", 5);
        write("exact", 0, 20);
        String older = cluster.run("cut", "exact").stdout().strip();
        write("exact", 20, 40);
        String cut = cluster.tarn("cut", "exact").get("cut").asText();
        write("exact", 40, 60);
        assertThat(push("exact", cut).exitCode()).isZero();
        assertShows("exact", 40, 60);

        assertThat(push("exact", older).stderr()).contains("before that of version 1");
        assertThat(push("exact", cut.substring(0, cut.length() - 4)).stderr()).contains("damaged");
        create("other", 5);
        assertThat(push("other", cut).stderr()).contains("another dataset");
        assertThat(push("exact", cut).exitCode()).isZero();
        assertShows("exact", 40, 60);
    }

    @Test
    void aDamagedTimeIndexMovesNoCut() throws IOException, InterruptedException {
        create("indexed", 1);
        write("indexed", 0, 10);
        Thread.sleep(1_500);
        Instant asOf = Instant.now();
        for (int key = 10; key < 40; key++) {
            write("indexed", key, key + 1);
        }
        String id = HexFormat.of()
                .toHexDigits(await(client.admin().describe("indexed")).getId());
        for (NodeConfig node : cluster.config().nodes(Role.LOG)) {
            try (Stream<Path> folders = Files.list(Path.of(node.dir(), "kafka"))) {
                Path folder = folders.filter(path -> path.toString().endsWith("stream-" + id + "-0"))
                        .findFirst()
                        .orElseThrow();
                backdate(folder.resolve("0".repeat(20) + ".timeindex"));
            }
        }
        assertThat(push("indexed", asOf.toString()).exitCode()).isZero();
        assertShows("indexed", 10, 40);
    }

    /** Takes an hour off each entry, so that Kafka's own search starts at the last. */
    private static void backdate(Path index) throws IOException {
        try (FileChannel file = FileChannel.open(index, READ, WRITE)) {
            ByteBuffer entries = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
            int at = 0;
            for (; entries.getLong(at) != 0; at += TIME_INDEX_ENTRY_BYTES) {
                entries.putLong(at, entries.getLong(at) - 3_600_000);
            }
            assertThat(at / TIME_INDEX_ENTRY_BYTES).isGreaterThan(10);
        }
    }

    private void create(String name, int partitions) {
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=" + partitions, "--schema", SCHEMA);
    }

    /** Each value is random, and larger than the 4 KiB for which Kafka makes an index entry. */
    private void write(String name, int from, int to) {
        List<RecordWrite> writes = IntStream.range(from, to)
                .mapToObj(key -> {
                    byte[] noise = new byte[5_000];
                    new Random(key).nextBytes(noise);
                    return RecordWrite.put(key, Map.of("text", HexFormat.of().formatHex(noise)));
                })
                .toList();
        await(client.records(name).writeAsync(writes, session)).requireSaved();
    }

    private CommandResult push(String name, String asOf) throws IOException {
        Path rows = Files.writeString(temp.resolve("rows.jsonl"), "{\"id\": -1, \"text\": \"pushed\"}\n");
        return Advice.run(cluster, "push", name, rows.toString(), "--as-of", asOf);
    }

    private void assertShows(String name, int from, int to) {
        await(client.admin().describe(name));
        List<Integer> keys = IntStream.range(0, to).boxed().toList();
        List<?> values =
                client.records(name).getAll(keys, ReadOptions.in(session)).values();
        assertThat(keys.stream().filter(key -> values.get(key) != null))
                .containsExactlyElementsOf(keys.subList(from, to));
    }
}
