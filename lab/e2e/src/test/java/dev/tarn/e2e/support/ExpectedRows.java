package dev.tarn.e2e.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import dev.tarn.input.Input;
import dev.tarn.input.InputFiles;
import dev.tarn.input.Receiver;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.records.Row;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a dataset with a one-column key should read as, by key. */
public record ExpectedRows(Map<String, JsonNode> values) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final int KEYS_PER_REQUEST = 1000;

    /** Reads JSON Lines, or a folder of Parquet files. */
    public static ExpectedRows read(Path input, String keyColumn) throws IOException {
        Map<String, JsonNode> values = new TreeMap<>();
        for (String line : Files.isDirectory(input) ? parquetAsJson(input, keyColumn) : Files.readAllLines(input)) {
            ObjectNode row = (ObjectNode) JSON.readTree(line);
            values.put(row.remove(keyColumn).asText(), row);
        }
        return new ExpectedRows(values);
    }

    public ExpectedRows then(ExpectedRows later) {
        Map<String, JsonNode> merged = new TreeMap<>(values);
        merged.putAll(later.values);
        return new ExpectedRows(merged);
    }

    public ExpectedRows allAbsent() {
        Map<String, JsonNode> absent = new TreeMap<>(values);
        absent.replaceAll((key, value) -> NullNode.getInstance());
        return new ExpectedRows(absent);
    }

    /** For streamed writes, which a read outside their session may see a little later. */
    public void awaitInEveryRegion(TestCluster cluster, String dataset, long version) {
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> assertInEveryRegion(cluster, dataset, version));
    }

    public void assertInEveryRegion(TestCluster cluster, String dataset, long version) {
        for (String region : cluster.config().regions()) {
            for (List<String> keys : Iterables.partition(values.keySet(), KEYS_PER_REQUEST)) {
                JsonNode answer = get(cluster, region, dataset, keys);
                assertThat(answer.get("version").asLong()).as(region).isEqualTo(version);
                for (int index = 0; index < keys.size(); index++) {
                    assertThat(answer.get("values").get(index))
                            .as("key %s in %s", keys.get(index), region)
                            .isEqualTo(values.get(keys.get(index)));
                }
            }
        }
    }

    private static JsonNode get(TestCluster cluster, String region, String dataset, List<String> keys) {
        try {
            HttpRequest request = HttpRequest.newBuilder(
                            cluster.gateway(region).resolve("/v1/datasets/" + dataset + "/get"))
                    .header("Content-Type", "application/json")
                    .POST(BodyPublishers.ofString(JSON.writeValueAsString(Map.of("keys", keys))))
                    .build();
            HttpResponse<String> response = HTTP.send(request, BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response::body).isEqualTo(200);
            return JSON.readTree(response.body());
        } catch (IOException | InterruptedException e) {
            throw new AssertionError("The gateway of " + region + " did not answer", e);
        }
    }

    private static List<String> parquetAsJson(Path folder, String keyColumn) {
        Dataset dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().addKeyColumns(keyColumn))
                .build();
        List<String> lines = new ArrayList<>();
        Receiver<Row> receiver =
                (row, place) -> lines.add(((Row.Avro) row).fields().toString());
        try (InputFiles files = InputFiles.find(List.of(folder))) {
            new Input(files, dataset).read(List.of(receiver), bytes -> {});
        }
        return lines;
    }
}
