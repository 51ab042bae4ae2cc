package dev.tarn.e2e.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.input.Input;
import dev.tarn.input.InputFiles;
import dev.tarn.input.Receiver;
import dev.tarn.local.Installation;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each sample is served as it was read. The input module's tests check that it is read exactly. */
@Tag("long")
class SamplesIT {
    private static final Path SAMPLES =
            Installation.home().resolve("../../shared/samples").normalize();

    private static TestCluster cluster;
    private static TarnClient client;

    @BeforeAll
    static void connect() {
        assumeTrue(Files.isDirectory(SAMPLES), "Skipped, because there are no samples in " + SAMPLES);
        cluster = TestCluster.sharedOneRegion();
        client = TarnClient.connect(cluster.config(), "east");
    }

    @AfterAll
    static void disconnect() {
        if (client != null) {
            client.close();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            feast/document_embeddings.parquet              | document_id   | 10
            feast/zipcode_table.parquet                    | zipcode       | 28844
            formats/alltypes_plain.parquet                 | id            | 8
            formats/alltypes_plain.snappy.parquet          | id            | 2
            formats/alltypes_tiny_pages.parquet            | id            | 7300
            formats/datapage_v2.snappy.parquet             | b             | 5
            formats/delta_encoding_optional_column.parquet | c_customer_sk | 100
            formats/fixed_length_decimal.parquet           | value         | 24
            formats/int64_decimal.parquet                  | value         | 24
            formats/lz4_raw_compressed_larger.parquet      | a             | 10000
            formats/nonnullable.impala.parquet             | id            | 1
            formats/nullable.impala.parquet                | id            | 7
            formats/repeated_no_annotation.parquet         | id            | 6
            """)
    void isServed(String sample, String key, int keys) {
        Path file = SAMPLES.resolve(sample);
        String name = create(file, key);
        assertThat(cluster.tarn("push", name, file.toString()).get("keys").asInt())
                .isEqualTo(keys);

        Dataset dataset = TarnClient.await(client.admin().describe(name));
        DatasetCodec codec = DatasetCodec.of(dataset);
        List<Row> rows = new ArrayList<>();
        try (InputFiles files = InputFiles.find(List.of(file))) {
            Receiver<Row> collect = (row, place) -> rows.add(row);
            new Input(files, dataset).read(List.of(collect), bytes -> {});
        }
        for (List<Row> some : Lists.partition(rows, 1000)) {
            assertThat(client.raw(name)
                            .getAll(Lists.transform(some, row -> row.key(codec)))
                            .values())
                    .containsExactlyElementsOf(Lists.transform(some, row -> row.value(codec)));
        }
    }

    @Test
    void avroIsTheSameInEveryCodec() throws IOException {
        String name = create(Path.of("weather"), "station", "time");
        for (String codec : List.of("", "-deflate", "-snappy", "-zstd")) {
            cluster.tarn("push", name, SAMPLES + "/formats/weather" + codec + ".avro");
            assertThat(Exports.rows(cluster, name))
                    .containsExactly(
                            "{'station':'011990-99999','time':-619484400000,'temp':-11}",
                            "{'station':'011990-99999','time':-619506000000,'temp':22}",
                            "{'station':'011990-99999','time':-619524000000,'temp':0}",
                            "{'station':'012650-99999','time':-655509600000,'temp':78}",
                            "{'station':'012650-99999','time':-655531200000,'temp':111}");
        }
    }

    @Test
    void samplesWithoutAUniqueKeyAreRefused() {
        Path drivers = SAMPLES.resolve("feast/driver_stats.parquet");
        String name = create(drivers, "driver_id");
        assertRefused(cluster.run("push", name, drivers.toString()), "Duplicate key 100", drivers + ", row ");
        assertRefused(cluster.run("push", name, drivers.toString(), "--latest-by", "created"), "tie");
        assertThat(cluster.tarn("push", name, drivers.toString(), "--latest-by", "event_timestamp")
                        .get("keys")
                        .asInt())
                .isEqualTo(5);
        assertThat(cluster.tarn("get", name, "1001")
                        .at("/values/0/avg_daily_trips")
                        .asInt())
                .isEqualTo(1000);

        Path maps = SAMPLES.resolve("formats/nested_maps.snappy.parquet");
        assertRefused(cluster.run("push", create(maps, "b"), maps.toString()), "Duplicate key 1", "row 1", "row 2");
    }

    private static void assertRefused(CommandResult result, String... words) {
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains(words);
    }

    private static String create(Path file, String... key) {
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setName("sample-" + file.getFileName())
                .addAllKeyColumns(List.of(key))
                .setPartitions(2)
                .build();
        return TarnClient.await(client.admin().createDataset(spec, null))
                .getSpec()
                .getName();
    }
}
