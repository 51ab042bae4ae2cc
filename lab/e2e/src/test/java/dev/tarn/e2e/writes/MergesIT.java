package dev.tarn.e2e.writes;

import static dev.tarn.client.TarnClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.States;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counters, lists, event order and write ids, through the Java client. */
class MergesIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"},
              {"name": "time", "type": "long", "default": 0}, {"name": "views", "type": "long", "default": 0},
              {"name": "recent", "type": {"type": "array", "items": "int"}, "default": []}]}""";
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final TestCluster cluster = TestCluster.shared();
    private final TarnClient east = TarnClient.connect(cluster.config(), "east");
    private final TarnClient west = TarnClient.connect(cluster.config(), "west");
    private final Session session = new Session();

    @TempDir
    Path dir;

    private String name;

    @AfterEach
    void close() {
        await(east.admin().deleteDataset(name));
        east.close();
        west.close();
    }

    @Test
    void eachEventCountsOnceThroughAPushAndARollback() throws IOException {
        create("counts");
        push(TestCluster.ago(Duration.ofHours(1)), 1000);
        for (TarnClient region : List.of(east, west)) {
            write(region, Collections.nCopies(100, RecordWrite.add(1, Map.of("views", 1))));
        }
        write(east, List.of(RecordWrite.append(1, Map.of("recent", List.of(3, 4)), 3)));
        assertThat(read(1)).isEqualTo("1200 [2, 3, 4]");

        Instant midnight = Instant.now().minus(Duration.ofMinutes(10));
        write(west, List.of(RecordWrite.add(1, Map.of("views", 7)).at(midnight.minusSeconds(1))));
        write(west, List.of(RecordWrite.add(1, Map.of("views", 30)).at(midnight)));
        push(midnight.toString(), 5000);
        assertThat(read(1)).as("the late event is in the batch").isEqualTo("5230 [2, 3, 4]");
        cluster.tarn("rollback", name);
        Awaitility.await().atMost(PATIENCE).until(() -> read(1).equals("1237 [2, 3, 4]"));
    }

    @Test
    void aRepeatChangesNothingFromAnyRegionAndPastCheckpoints() {
        create("repeats", "--checkpoint=2s");
        RecordWrite first = RecordWrite.put(1, Map.of("views", 1)).withId("first");
        RecordWrite second = RecordWrite.add(1, Map.of("views", 10)).withId("second");
        write(east, List.of(first, second));
        long written = session.position(0);
        Awaitility.await().atMost(PATIENCE).until(() -> dataset().getVersions(0).getCut(0) >= written);
        assertThat(dataset().getTrim(0)).as("a rebuilt replica needs the ids").isZero();

        write(
                west,
                List.of(second, first, RecordWrite.add(2, Map.of("views", 5)).withId("second")));
        assertThat(read(1)).isEqualTo("11 []");
        assertThat(read(2)).isEqualTo("5 []");
    }

    @Test
    void anOlderEventNeverOverwritesANewerOne() throws IOException {
        create("ordered", "--order-by=time", "--checkpoint=6s");
        push(cluster.cut(name), 1000);
        write(east, List.of(put(1, 99, 1), put(2, 20, 2), put(2, 10, 3), RecordWrite.delete(3, 50), put(3, 40, 4)));
        assertThat(List.of(read(1), read(2), read(3))).containsExactly("1000 [1, 2]", "2 []", "absent");

        long written = session.position(0);
        Awaitility.await()
                .atMost(PATIENCE)
                .until(() -> States.currentVersion(dataset()).getCut(0) >= written);
        write(west, List.of(put(1, 100, 5), put(2, 19, 6), put(3, 49, 7)));
        assertThat(List.of(read(1), read(2), read(3))).containsExactly("5 []", "2 []", "absent");
        assertThatThrownBy(() -> write(east, List.of(RecordWrite.set(1, Map.of("views", 8)))))
                .hasMessageContaining("is ordered by time");
        assertThatThrownBy(() -> write(east, List.of(RecordWrite.delete(1))))
                .hasMessageContaining("is ordered by time");
    }

    private static RecordWrite put(int key, long time, long views) {
        return RecordWrite.put(key, Map.of("time", time, "views", views));
    }

    private void create(String dataset, String... options) {
        name = dataset;
        List<String> args =
                new ArrayList<>(List.of("dataset", "create", name, "--key=id", "--partitions=1", "--schema", SCHEMA));
        args.addAll(List.of(options));
        cluster.tarn(args.toArray(String[]::new));
    }

    private void push(String asOf, long views) throws IOException {
        String row = "{\"id\": 1, \"time\": 100, \"views\": " + views + ", \"recent\": [1, 2]}";
        Path file = Files.writeString(dir.resolve("rows.jsonl"), row);
        long version = cluster.tarn("push", name, file.toString(), "--as-of", asOf)
                .get("version")
                .asLong();
        await(east.admin().awaitServed(name, version, PATIENCE));
    }

    private void write(TarnClient client, List<RecordWrite> writes) {
        await(client.records(name).writeAsync(writes, session)).requireSaved();
    }

    private String read(int key) {
        GenericRecord row = east.records(name)
                .get(key, ReadOptions.in(session).withTimeout(PATIENCE))
                .value();
        return row == null ? "absent" : row.get("views") + " " + row.get("recent");
    }

    private Dataset dataset() {
        return await(east.admin().describe(name));
    }
}
