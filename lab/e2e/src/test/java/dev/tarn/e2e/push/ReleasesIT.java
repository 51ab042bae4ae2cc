package dev.tarn.e2e.push;

import static dev.tarn.client.TarnClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each push has the keys 1 and 2. An answer is written as its version and those keys' values. */
@Tag("long")
class ReleasesIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [
              {"name": "id", "type": "int"}, {"name": "text", "type": "string"}]}""";

    private final TestCluster cluster = TestCluster.shared();
    private final TarnClient east = TarnClient.connect(cluster.config(), "east");
    private final TarnClient west = TarnClient.connect(cluster.config(), "west");

    @TempDir
    Path temp;

    private String name = "";

    @AfterEach
    void close() {
        east.close();
        west.close();
    }

    @Test
    void rollsBackTwoNightsWithEveryWriteSince() throws IOException {
        create("nights", "--keep=4");
        push("monday");
        Session session = write(2, 3);
        push("tuesday");
        push("wednesday");
        assertThat(read(east, ReadOptions.in(session))).isEqualTo("3: wednesday wednesday");
        assertThat(cluster.tarn("rollback", name, "--to", "1").get("version").asInt())
                .isEqualTo(4);
        assertThat(read(west, ReadOptions.in(session))).isEqualTo("4: monday streamed");

        for (String sameRows : List.of("1", "4")) {
            assertThat(cluster.tarn("rollback", name, "--to", sameRows))
                    .hasToString("{\"version\":4,\"push_undone\":false,\"patches_undone\":0}");
        }
        push("thursday");
        assertThat(cluster.run("rollback", name, "--to", "1").exitCode())
                .as("the exit code of a retry that comes after a newer push")
                .isOne();
    }

    @Test
    void aFirstPushOverAStreamIsGuardedAndCanBeUndone() throws IOException {
        create("streams");
        Session session = write(0, 1_000);
        assertThat(cluster.tarn("dataset", "list").findParents("name").stream()
                        .filter(row -> row.get("name").asText().equals(name)))
                .singleElement()
                .satisfies(row -> assertThat(row.get("keys").asInt()).isEqualTo(1_000));
        assertThat(cluster.run("push", name, rows("tiny"), "--as-of", cluster.cut(name))
                        .stderr())
                .contains("1000 streamed", "--confirm");
        assertThat(read(east, ReadOptions.in(session))).isEqualTo("0: streamed streamed");
        push("tiny", "--confirm=key-count@0");
        assertThat(read(east, ReadOptions.in(session))).isEqualTo("1: tiny tiny");
        cluster.tarn("rollback", name);
        assertThat(read(west, ReadOptions.in(session))).isEqualTo("2: streamed streamed");
    }

    @Test
    void aCanaryIsServedInOneRegionAndFollowsItsSessions() throws IOException {
        create("trial");
        push("old");
        assertThat(push("bad", "--canary=west").get("version").asInt()).isEqualTo(2);
        Session traveller = new Session();
        assertThat(read(east, ReadOptions.DEFAULT)).isEqualTo("1: old old");
        assertThat(read(west, ReadOptions.in(traveller))).isEqualTo("2: bad bad");
        assertThat(read(east, ReadOptions.in(traveller))).isEqualTo("2: bad bad");
        assertThat(read(east, ReadOptions.DEFAULT)).isEqualTo("1: old old");
        cluster.tarn("abort", name);
        assertThat(read(west, ReadOptions.in(traveller))).isEqualTo("3: old old");

        push("good", "--hold");
        CommandResult misread = cluster.run("activate", name, "--region", "west");
        assertThat(misread.exitCode()).isEqualTo(2);
        assertThat(misread.stderr()).contains("--canary west");
        assertThat(read(west, ReadOptions.DEFAULT)).isEqualTo("3: old old");
        cluster.tarn("activate", name, "--canary", "west");
        assertThat(read(west, ReadOptions.DEFAULT)).isEqualTo("4: good good");
        assertThat(read(east, ReadOptions.DEFAULT)).isEqualTo("3: old old");
        assertThat(cluster.tarn("activate", name).get("version").asInt()).isEqualTo(4);
        assertThat(read(east, ReadOptions.DEFAULT)).isEqualTo("4: good good");
    }

    @Test
    void aHeldPushIsReadByKey() throws IOException {
        create("preview");
        push("old");
        String id = push("new", "--hold", "--compress").get("push").asText();
        ReadOptions held = ReadOptions.ofHeldPush(HexFormat.fromHexDigitsToLong(id));
        assertThat(read(east, held)).isEqualTo("0: new new");
        assertThat(cluster.tarn("get", name, "1", "3", "--push", id).get("values"))
                .hasToString("[{\"text\":\"new\"},null]");
        assertThat(read(east, ReadOptions.DEFAULT)).isEqualTo("1: old old");
        cluster.tarn("abort", name);
        await(east.admin().describe(name));
        assertThatThrownBy(() -> read(east, held)).hasMessageContaining("no held push " + id);
    }

    @Test
    void onlyThoseWhoReadAHeldPushSeeItsNewColumn() throws IOException {
        create("held-column");
        push("old");
        Path rows = Files.writeString(
                temp.resolve("wider.jsonl"), "{\"id\":1,\"text\":\"a\",\"n\":7}\n{\"id\":2,\"text\":\"b\",\"n\":8}\n");
        String id = cluster.tarn("push", name, rows.toString(), "--as-of", cluster.cut(name), "--hold", "--compress")
                .get("push")
                .asText();
        assertThat(cluster.tarn("get", name, "1", "--push", id).get("values"))
                .hasToString("[{\"text\":\"a\",\"n\":7}]");
        assertThat(cluster.tarn("get", name, "2", "--push", id, "--fields", "n").get("values"))
                .hasToString("[{\"n\":8}]");
        assertThat(Exports.rows(cluster, name, "--batch", id)).contains("{'id':1,'text':'a','n':7}");
        assertThat(cluster.tarn("get", name, "1").get("values")).hasToString("[{\"text\":\"old\"}]");

        cluster.tarn("abort", name);
        push("next", "--compress");
        assertThat(cluster.tarn("get", name, "1").get("values")).hasToString("[{\"text\":\"next\"}]");
    }

    @Test
    void aFirstCanaryHasTheDatasetToItselfAndLeavesNoColumn() throws IOException {
        name = "first-canary";
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1");
        String stray = Files.writeString(temp.resolve("stray.jsonl"), "{\"id\":1,\"text\":\"a\",\"n\":7}\n")
                .toString();
        cluster.tarn("push", name, stray, "--canary=west");

        for (String[] other :
                new String[][] {{"write", name, stray}, {"push", name, stray}, {"erase", name, "1", "--only"}}) {
            assertThat(cluster.run(other).stderr()).as(other[0]).contains("First end that trial");
        }
        cluster.tarn("abort", name);
        push("good", "--canary=west");
        cluster.tarn("activate", name);
        cluster.tarn("write", name, rows("good"));
        assertThat(cluster.tarn("get", name, "1").get("values")).hasToString("[{\"text\":\"good\"}]");
    }

    private void create(String dataset, String... options) {
        name = dataset;
        cluster.tarn(with(options, "dataset", "create", name, "--key=id", "--partitions=3", "--schema", SCHEMA));
    }

    private JsonNode push(String text, String... options) throws IOException {
        return cluster.tarn(with(options, "push", name, rows(text), "--as-of", cluster.cut(name)));
    }

    private String rows(String text) throws IOException {
        String rows = "{\"id\": 1, \"text\": \"%s\"}\n{\"id\": 2, \"text\": \"%<s\"}\n".formatted(text);
        return Files.writeString(temp.resolve(text + ".jsonl"), rows).toString();
    }

    private static String[] with(String[] options, String... command) {
        return Stream.concat(Stream.of(command), Stream.of(options)).toArray(String[]::new);
    }

    private Session write(int fromKey, int toKey) {
        Session session = new Session();
        List<RecordWrite> writes = IntStream.range(fromKey, toKey)
                .mapToObj(key -> RecordWrite.put(key, Map.of("text", "streamed")))
                .toList();
        await(east.records(name).writeAsync(writes, session)).requireSaved();
        return session;
    }

    private String read(TarnClient client, ReadOptions options) {
        ReadResult<GenericRecord> result = client.records(name).getAll(List.of(1, 2), options);
        return result.version() + ": " + result.values().get(0).get("text") + " "
                + result.values().get(1).get("text");
    }
}
