package dev.tarn.e2e.writes;

import static dev.tarn.client.TarnClient.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Vectors;
import dev.tarn.local.LocalNode;
import dev.tarn.log.Topic;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.Ruling;
import dev.tarn.records.Schemas;
import dev.tarn.testing.Advice;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Histories of schemas on real nodes with small heaps. */
@Tag("long")
class SchemasIT {
    private static TestCluster cluster;
    private static TarnClient client;

    private final Session session = new Session();

    @TempDir
    Path temp;

    @BeforeAll
    static void start() {
        cluster = TestCluster.create(1);
        up();
        client = TarnClient.connect(cluster.config(), "east");
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    private static void up() {
        ProcessBuilder up = cluster.command(
                "local", "up", "--dir", cluster.file().getParent().toString());
        up.environment().put("TARN_JAVA_OPTS", "-Xmx400m");
        CommandResult result = CommandRunner.run(up, "");
        assertThat(result.exitCode()).as(result.stderr()).isZero();
    }

    @Test
    void manyWideSchemasFitASmallHeap() {
        growSchema("wide", 1000, 31);
    }

    @Test
    void aLongHistoryFitsASmallHeap() {
        growSchema("long", 3, 135);
    }

    /** Writes a row under each schema, and then reads all of them in every region. */
    private void growSchema(String name, int columns, int schemas) {
        RecordDataset rows = create(name, null);
        for (int i = 0; i < schemas; i++) {
            await(client.admin()
                    .addSchema(name, schema(IntStream.range(0, columns + i).mapToObj(n -> "c" + n))));
            write(rows, RecordWrite.put(i, Map.of("c0", i)), RecordWrite.set(-1, Map.of("c" + (columns + i - 1), i)));
        }
        List<Integer> keys = IntStream.range(0, schemas).boxed().toList();
        for (String region : cluster.config().regions()) {
            try (TarnClient reader = TarnClient.connect(cluster.config(), region)) {
                assertThat(reader.records(name)
                                .select("c0")
                                .getAll(keys, inSession())
                                .values())
                        .extracting(row -> row.get("c0"))
                        .containsExactlyElementsOf(keys);
                assertThat(reader.records(name).get(-1, inSession()).value().get("c" + columns))
                        .isEqualTo(1);
            }
        }
        assertThat(cluster.local().nodes()).allMatch(LocalNode::isUp);
    }

    @Test
    void aSchemaThatWouldTakeForEverIsRefused() {
        String record = "{'type':'record','name':'R0','fields':[]}";
        for (int i = 1; i <= 44; i++) {
            record = "{'type':'record','name':'R%d','fields':[{'name':'a','type':%s,'default':{}},".formatted(i, record)
                    + "{'name':'b','type':'R%d','default':{}}]}".formatted(i - 1);
        }
        String nested = record.replace('\'', '"');
        assertThatThrownBy(() -> create("nested", nested)).hasMessageContaining("number of types");
    }

    @Test
    void aControlRecordWithABrokenSchemaHarmsNothing() throws IOException {
        RecordDataset broken = create("broken", schema("a"));
        create("beside", schema("a"));
        write(broken, RecordWrite.put(1, Map.of("a", 1)));
        Dataset dataset = await(client.admin().describe("broken"));
        Command unchecked = Command.newBuilder()
                .setDataset("broken")
                .setDatasetId(dataset.getId())
                .setSchemasChecked(1)
                .setAddSchema("{not a schema")
                .build();
        await(client.log()
                .append(
                        Topic.CONTROL,
                        0,
                        new Ruling(client.admin().state())
                                .add(ControlFold.record(unchecked))
                                .record()
                                .toByteArray()));
        await(client.admin()
                .awaitState(
                        state -> state.getDatasetsOrThrow("broken").getSchemasCount() == 2, Duration.ofSeconds(30)));

        cluster.tarn("push", "beside", file("{'id':1,'a':5}"));
        cluster.local().kill(cluster.local().nodes(node -> node.role() == Role.SERVER));
        up();

        assertThat(get("beside")).isEqualTo("{'a':5}");
        write(broken, RecordWrite.put(2, Map.of("a", 2)));
        assertThat(broken.getAll(List.of(1, 2), inSession()).values())
                .extracting(row -> row.get("a"))
                .containsExactly(1, 2);
        cluster.tarn("dataset", "schema", "broken");
        Advice.follow(cluster, "push", "broken", file("{'id':1,'a':3,'b':4}"), "--as-of", cluster.cut("broken"));
        assertThat(get("broken")).isEqualTo("{'a':3,'b':4}");
    }

    @Test
    void aRemovedColumnIsKeptThroughASetAndComesBack() throws IOException {
        RecordDataset rows = create("undo", schema("views", "city"));
        String night = file("{'id':1,'views':1,'city':69}");
        cluster.tarn("push", "undo", night);
        cluster.tarn("dataset", "schema", "undo", schema("views"));
        assertThat(cluster.run("push", "undo", night).stderr()).contains("'city' was removed");

        await(client.admin().describe("undo"));
        write(rows, RecordWrite.set(1, Map.of("views", 2)));
        assertThat(rows.get(1, inSession()).value()).hasToString("{\"views\": 2}");
        assertThat(rows.as(Schemas.parse(schema("views", "city")))
                        .get(1, inSession())
                        .value()
                        .get("city"))
                .isEqualTo(69);

        cluster.tarn("dataset", "schema", "undo", schema("views", "city"));
        assertThat(get("undo")).isEqualTo("{'views':2,'city':69}");
        cluster.tarn("verify", "undo");
    }

    @Test
    void writersThatAddColumnsAtOnceHideNoneOfEachOthers() {
        create("race", schema("a"));
        List<String> added = List.of("b", "c", "d");
        added.parallelStream().forEach(column -> {
            try (TarnClient own = TarnClient.connect(cluster.config(), "west")) {
                GenericRecord row = new GenericData.Record(Schemas.parse(schema(column)));
                row.put("id", (long) column.charAt(0));
                own.records("race").put(row);
            }
        });
        assertThat(cluster.tarn("dataset", "schema", "race")
                        .at("/schema/fields")
                        .findValuesAsText("name"))
                .containsExactlyInAnyOrder("id", "a", "b", "c", "d");
    }

    @Test
    void rowsThatShareTheirLeadingColumnShareAPartition() throws IOException {
        assertThat(cluster.run("dataset", "create", "placed", "--key", "member,item", "--place-by", "item")
                        .exitCode())
                .isEqualTo(2);
        cluster.tarn(
                "dataset", "create", "placed", "--key", "member,item", "--place-by", "member", "--partitions", "8");
        cluster.tarn(
                "push",
                "placed",
                file(IntStream.range(0, 50)
                        .mapToObj(item -> "{'member':'a,b','item':" + item + ",'n':" + item + "}\n")
                        .collect(joining())));
        assertThat(await(client.admin().describe("placed"))
                        .getPushes(0)
                        .getManifest()
                        .getPartitionsList())
                .extracting(PartitionManifest::getKeys)
                .containsOnly(0L, 50L);

        RecordDataset rows = client.records("placed");
        write(
                rows,
                IntStream.range(50, 100)
                        .mapToObj(item -> RecordWrite.put(List.of("a,b", item), Map.of("n", item)))
                        .toArray(RecordWrite[]::new));
        write(rows, RecordWrite.set(List.of("a,b", 0), Map.of("n", 0)), RecordWrite.delete(List.of("a,b", 99)));

        List<List<Object>> keys = IntStream.range(0, 100)
                .mapToObj(item -> List.<Object>of("a,b", item))
                .toList();
        assertThat(rows.getAll(keys, inSession()).values())
                .extracting(row -> row == null ? 99L : row.get("n"))
                .containsExactlyElementsOf(LongStream.range(0, 100).boxed().toList());
        assertThat(rows.get(keys.get(99), inSession()).value()).isNull();
        assertThat(cluster.tarn("get", "placed", "a\\,b,7").at("/values/0/n").asInt())
                .isEqualTo(7);
        cluster.tarn("verify", "placed");
    }

    @Test
    void vectorsArriveInOneArray() {
        RecordDataset rows = create(
                "vectors",
                schema("n", "v")
                        .replaceAll(
                                "(\"v\",\"type\":\\[\"null\",)\"int\"", "$1{\"type\":\"array\",\"items\":\"float\"}"));
        write(
                rows,
                RecordWrite.put(1, Map.of("v", new float[] {1, 2})),
                RecordWrite.put(2, Map.of("n", 0)),
                RecordWrite.put(3, Map.of("v", new float[] {3, 4})),
                RecordWrite.put(4, Map.of("v", new float[] {5})));

        Vectors vectors = await(rows.getVectorsAsync(List.of(9, 3, 2, 1), "v", inSession()));

        assertThat(vectors.values()).containsExactly(0, 0, 3, 4, 0, 0, 1, 2);
        assertThat(vectors.found()).containsExactly(false, true, false, true);
        assertThat(vectors.get(1)).containsExactly(3, 4);
        assertThatThrownBy(() -> await(rows.getVectorsAsync(List.of(1, 4), "v", inSession())))
                .hasMessageContaining("has 1 elements");
        assertThat(rows.getVector(1, "v", inSession())).satisfies(one -> {
            assertThat(one.value()).isEqualTo(vectors.get(3));
            assertThat(one.lagMs()).isPositive();
        });
        assertThatThrownBy(() -> rows.getVector(9, "n", ReadOptions.DEFAULT)).hasMessageContaining("a vector is");
    }

    private static RecordDataset create(String name, String schema) {
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setName(name)
                .addKeyColumns("id")
                .setPartitions(2)
                .build();
        await(client.admin().createDataset(spec, schema));
        return client.records(name);
    }

    private void write(RecordDataset rows, RecordWrite... writes) {
        await(rows.writeAsync(List.of(writes), session)).requireSaved();
    }

    private ReadOptions inSession() {
        return ReadOptions.in(session);
    }

    private static String get(String dataset) {
        return cluster.tarn("get", dataset, "1").at("/values/0").toString().replace('"', '\'');
    }

    private String file(String row) throws IOException {
        return Files.writeString(Files.createTempFile(temp, "rows", ".jsonl"), row.replace('\'', '"'))
                .toString();
    }

    private static String schema(String... columns) {
        return schema(Stream.of(columns));
    }

    private static String schema(Stream<String> columns) {
        return columns.map(name -> "{'name':'" + name + "','type':['null','int'],'default':null}")
                .collect(joining(",", "{'type':'record','name':'Row','fields':[{'name':'id','type':'long'},", "]}"))
                .replace('\'', '"');
    }
}
