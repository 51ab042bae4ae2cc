package dev.tarn.e2e.reads;

import static dev.tarn.client.TarnClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.TaskWriter;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.avro.generic.GenericRecord;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Reads from real servers, which run with the JVM flags of production. One of them has a single core. */
class ReadFaultsIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"},
              {"name": "text", "type": "string"}, {"name": "n", "type": "int"}]}""";
    private static final ReadOptions PATIENT = ReadOptions.DEFAULT.withTimeout(Duration.ofMinutes(2));

    private static TestCluster cluster;
    private static TarnClient client;

    @BeforeAll
    static void start() {
        cluster = TestCluster.create(1);
        for (LocalNode server : servers()) {
            List<String> flags =
                    server.config().region().equals("west") ? List.of("-XX:ActiveProcessorCount=1") : List.of();
            server.setOptions(new NodeOptions(flags, List.of("env", "TARN_CROWDED=")));
        }
        cluster.local().up();
        client = TarnClient.connect(cluster.config(), "east");
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    private static List<LocalNode> servers() {
        return cluster.local().nodes(node -> node.role() == Role.SERVER);
    }

    private static void create(DatasetSpec.Builder spec, String schema) {
        await(client.admin().createDataset(spec.setPartitions(1).build(), schema));
    }

    private static void push(String dataset, int keys, int valueBytes, char letter) {
        PushJob job = await(PushJob.begin(client, dataset, AsOf.parse(cluster.cut(dataset)), 0));
        TaskWriter task = job.newTask(32 << 20);
        byte[] value = new byte[valueBytes];
        Arrays.fill(value, (byte) letter);
        for (int key = 0; key < keys; key++) {
            task.put(Ints.toByteArray(key), value);
        }
        await(job.commit(List.of(await(task.finish()))));
    }

    private static ReadResult<byte[]> readFirst(TarnClient reader, String dataset, ReadOptions options) {
        return reader.raw(dataset).getAll(List.of(Ints.toByteArray(0)), options);
    }

    @Test
    void oneFieldOfAHugeRecordCanBeAskedForTenThousandTimesInOneGet() {
        create(DatasetSpec.newBuilder().setName("huge").addKeyColumns("id"), SCHEMA);
        RecordDataset huge = client.records("huge");
        Session session = new Session();
        List<RecordWrite> writes = List.of(
                RecordWrite.put(1, Map.of("text", "x".repeat(15 << 20), "n", 1)), RecordWrite.set(1, Map.of("n", 2)));
        await(huge.writeAsync(writes, session)).requireSaved();

        List<GenericRecord> rows = huge.select("n")
                .getAll(Collections.nCopies(10_000, 1), ReadOptions.in(session).withTimeout(PATIENT.timeout()))
                .values();
        assertThat(rows).hasSize(10_000).allMatch(row -> row.get("n").equals(2));
        double keysRead = servers().stream()
                .flatMap(server -> server.metrics().orElseThrow().lines())
                .filter(line -> line.startsWith("tarn_read_keys_total"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
        assertThat(keysRead).isBetween(1.0, 5000.0);
    }

    @Test
    void waitingForAReadInAnothersCallbackFailsAtOnce() {
        create(DatasetSpec.newBuilder().setName("nested"), null);
        push("nested", 10, 10, 'n');
        RawDataset nested = client.raw("nested");
        List<Function<CompletableFuture<?>, Object>> waits = List.of(CompletableFuture::join, TarnClient::await);
        for (Function<CompletableFuture<?>, Object> wait : waits) {
            // Paused, so that the callback is chained before the answer comes.
            servers().forEach(LocalNode::pause);
            CompletableFuture<?> outer = nested.getAsync(Ints.toByteArray(0), PATIENT)
                    .thenApply(_ -> wait.apply(nested.getAsync(Ints.toByteArray(1), PATIENT)));
            servers().forEach(LocalNode::resume);
            assertThat(outer).failsWithin(PATIENT.timeout()).withThrowableThat().withMessageContaining("thenCompose");
        }
        assertThat(nested.get(Ints.toByteArray(1), PATIENT).value()).containsOnly('n');
    }

    @Test
    void aNewClientReadsWhileItsRegionIsSilent() {
        create(DatasetSpec.newBuilder().setName("silent"), null);
        push("silent", 10, 10, 's');
        List<LocalNode> east = cluster.local().nodes(node -> node.region().equals("east") && node.role() != Role.LOG);
        east.forEach(LocalNode::pause);
        try (TarnClient fresh = TarnClient.connect(cluster.config(), "east")) {
            assertThat(readFirst(fresh, "silent", ReadOptions.DEFAULT).values().getFirst())
                    .containsOnly('s');
        } finally {
            east.forEach(LocalNode::resume);
        }
    }

    @Test
    void aRejectedPushIsNotReadWhileTheGoodOneIsRebuilt() throws IOException {
        create(DatasetSpec.newBuilder().setName("undone"), null);
        // The rejected push is small, and so is rebuilt long before the good one.
        push("undone", 2000, 50_000, 'g');
        push("undone", 2000, 1, 'b');
        long rollback = await(client.admin().rollBack("undone"));

        cluster.local().kill(servers());
        for (LocalNode server : servers()) {
            Path dir = cluster.file().resolveSibling(server.config().dir());
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        CompletableFuture<?> restarted = CompletableFuture.runAsync(cluster.local()::up);
        ReadResult<byte[]> first = Awaitility.await()
                .atMost(PATIENT.timeout())
                .pollInterval(Duration.ofMillis(10))
                .ignoreException(TarnException.class)
                .until(
                        () -> readFirst(client, "undone", ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(200))),
                        Objects::nonNull);
        restarted.join();
        assertThat(first.version()).isEqualTo(rollback);
        assertThat(first.values().getFirst()).hasSize(50_000).containsOnly('g');
    }
}
