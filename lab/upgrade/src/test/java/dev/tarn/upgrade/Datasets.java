package dev.tarn.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What {@link MakeFixture} and the tests both do to a cluster's datasets. JSON has ' for ". */
record Datasets(StoredCluster cluster) {
    static final int PUSHED_KEYS = 3000;
    static final int STREAMED_KEYS = 120;
    static final int LONG_ROWS = 20;
    static final String THOUSAND = "{'key':0,'add':{'n':1000},'id':'thousand'}";
    static final String ONCE = "{'key':1,'add':{'visits':100},'id':'once'}";

    /** Its text shrinks when it is compressed. */
    static String longRow(String key) {
        return "{" + key + "'text':'" + "tarn ".repeat(200) + "'}";
    }

    /** Additions to the keys 0 and 1 of "timed", from after its push and before its patch. */
    static String[] lateEvents() {
        return IntStream.range(0, 2)
                .mapToObj(key -> "{'key':" + key + ",'add':{'n':10},'at':'2023-12-29T12:00:00Z'}")
                .toArray(String[]::new);
    }

    /** Returns the name of a new file with those lines. */
    String file(String name, Stream<String> lines) throws IOException {
        return Files.write(
                        cluster.dir.resolve(name),
                        lines.map(line -> line.replace('\'', '"')).toList())
                .toString();
    }

    String night(String text) throws IOException {
        return file(
                text + ".jsonl",
                IntStream.range(0, PUSHED_KEYS)
                        .mapToObj(key -> "{'id':%d,'n':%d,'text':'%s'}".formatted(key, key, text)));
    }

    String fourKeys(int n) throws IOException {
        return file("n-" + n + ".jsonl", IntStream.range(0, 4).mapToObj(key -> "{'id':%d,'n':%d}".formatted(key, n)));
    }

    void awaitCheckpoint(Release release, String dataset) {
        Supplier<List<String>> pushes =
                () -> cluster.tarn(release, "versions", dataset).get("versions").findValuesAsText("push");
        List<String> before = pushes.get();
        await("a checkpoint of " + dataset)
                .atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofSeconds(1))
                .until(() -> !before.containsAll(pushes.get()));
    }

    /** Returns a session that has the writes. */
    String write(String dataset, String... writes) throws Exception {
        return cluster.post(
                        cluster.gateways().getFirst(),
                        dataset + "/write",
                        "{'writes':[" + String.join(",", writes) + "]}")
                .get("session")
                .asText();
    }

    /** In every region, and for the keys from 0 on. */
    void assertRows(String dataset, List<String> rows) {
        String keys = IntStream.range(0, rows.size()).boxed().toList().toString();
        for (URI gateway : cluster.gateways()) {
            await().atMost(Duration.ofSeconds(30))
                    .pollDelay(Duration.ZERO)
                    .untilAsserted(() -> assertThat(cluster.post(gateway, dataset + "/get", "{'keys':" + keys + "}")
                                    .get("values"))
                            .as("%s at %s", dataset, gateway)
                            .map(row -> row.toString().replace('"', '\''))
                            .isEqualTo(rows));
        }
    }

    void assertRows(String dataset, String... rows) {
        assertRows(dataset, List.of(rows));
    }

    /** Of every four keys that were streamed to, one was put, one put and set, one deleted and one only set. */
    void assertNight(String dataset, String text) {
        IntFunction<String> row = key -> switch (key < STREAMED_KEYS ? key % 4 : -1) {
            case 0 -> "{'n':-1,'text':'put'}";
            case 1 -> "{'n':-1,'text':'set'}";
            case 2 -> "null";
            case 3 -> "{'n':" + key + ",'text':'set'}";
            default -> "{'n':" + key + ",'text':'" + text + "'}";
        };
        assertRows(dataset, IntStream.range(0, PUSHED_KEYS).mapToObj(row).toList());
    }

    /** The rows of "merged", whose key 1 has that many visits. */
    void assertMerged(String dataset, int visits) {
        assertRows(dataset, "null", "{'visits':" + visits + ",'recent':[2,3,4]}", "null", "{'visits':33,'recent':[]}");
    }

    /** A feed has added 1 to the keys 0 and 1 in turn, so many times in all. */
    void assertCounted(String dataset, long events) {
        assertRows(dataset, "{'n':" + (events + 1) / 2 + "}", "{'n':" + events / 2 + "}");
    }

    ProcessBuilder ingest(Release release, String... more) {
        ProcessBuilder ingest =
                release.tarn("ingest", "ingested", "--topic=events", "--add=n", "--brokers=" + cluster.broker());
        ingest.command().addAll(List.of(more));
        return ingest;
    }

    /** The rows of all batches that Spark has committed. */
    long sparkEvents() throws IOException {
        try (Stream<Path> commits = Files.list(cluster.dir.resolve(SparkJob.CHECKPOINT + "/commits"))) {
            return SparkJob.ROWS_PER_BATCH
                    * commits.map(commit -> commit.getFileName().toString())
                            .filter(name -> name.matches("[0-9]+"))
                            .mapToLong(name -> Long.parseLong(name) + 1)
                            .max()
                            .orElse(0);
        }
    }
}
