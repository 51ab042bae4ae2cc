package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.records.Row;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as pandas, Polars, PyArrow and DuckDB write them. The scripts beside them have their content. */
class ParquetWritersTest {
    @Test
    void readsThePaddedPagesAndTheEmptyPartsOfFastparquet() {
        Path padded = Path.of("src/test/resources/writers/padded.parquet");
        List<Path> parts = List.of(padded, padded.resolveSibling("padded-empty.parquet"));

        assertThat(Loaded.from(Loaded.keyedBy("id"), parts, null, null).rows().values())
                .containsExactly("{'s':'a','c':'x'}", "{'s':null,'c':'y'}", "{'s':'','c':'x'}");
    }

    @Test
    void aDurationIsTheSameFromEveryWriter() {
        List<String> files = List.of(
                "wait-pandas", "wait-polars", "wait-duckdb", "wait-seconds", "wait-spark", "wait-fastparquet-ns");
        for (String first : files) {
            for (String second : files) {
                assertThat(load(load(first).dataset(), second).rows())
                        .as("%s after %s", second, first)
                        .isEqualTo(Map.of("1", "{'wait':'PT1M30S'}"));
            }
        }
        assertThat(load("wait-nested").rows()).containsEntry("1", "{'trip':{'n':90,'waits':{'a':['PT1M30S']}}}");
    }

    @Test
    void aColumnMayBeEmptyOnAnyNight() {
        Map<String, String> filled = Map.of("1", "{'tags':['a'],'seen':'2026-01-01T00:00:00'}");
        Map<String, String> unfilled = Map.of("1", "{'tags':[],'seen':null}");
        assertThat(load(load("filled").dataset(), "unfilled").rows()).isEqualTo(unfilled);
        assertThat(load("unfilled").rows()).isEqualTo(unfilled);
        assertThat(load(load("unfilled").dataset(), "filled").rows()).isEqualTo(filled);
    }

    @Test
    void refusesDurationsThatFastparquetHasNotScaled() {
        assertThatThrownBy(() -> load("wait-fastparquet-ms")).hasMessageContainingAll("column wait", "timedelta64[us]");
        assertThatThrownBy(() -> load("wait-fastparquet-category")).hasMessageContainingAll("column wait", "category");
    }

    @ParameterizedTest
    @ValueSource(strings = {"seen-seconds", "seen-int96", "seen-category"})
    void refusesTimesThatFastparquetHasScaledWrongly(String name) {
        assertThatThrownBy(() -> load(name)).hasMessageContainingAll("column seen", "fastparquet", "datetime64[ns]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"seen-millis", "seen-int96-nanos", "seen-seconds-pyarrow"})
    void readsTheOtherTimesOfPandas(String name) {
        assertThat(load(name).rows().get("1")).contains("2027-01-06T12:00:01");
    }

    @Test
    void readsTheIntervalsOfParquetJava() {
        assertThat(load("wait-parquet-java").rows()).containsEntry("0", "{'wait':'PT1M30S'}");
    }

    @Test
    void refusesPagesThatWouldGiveOtherValuesThanWereWritten() {
        assertThat(List.of("starts-within-a-row", "dictionary-with-lengths"))
                .allSatisfy(name -> assertThatThrownBy(() -> load(name))
                        .hasMessageContainingAll(name, name.startsWith("starts") ? "within a row" : "dictionary"));
    }

    @Test
    void refusesCountsOfMonths() {
        assertThatThrownBy(() -> load("months")).hasMessageContainingAll("column wait", "months");
        assertThatThrownBy(() -> load("period")).hasMessageContainingAll("column month", "to_timestamp");
    }

    @ParameterizedTest
    @ValueSource(strings = {"range-index", "unnamed-index"})
    void hasTheColumnsThatPandasShows(String name) {
        assertThat(load(name).rows()).isEqualTo(Map.of("10", "{'v':0.5}", "7", "{'v':0.25}"));
    }

    @Test
    void readsBrotliAndAFileThatIsCompressedWhole(@TempDir Path dir) throws IOException {
        Path packed = dir.resolve("rows.parquet.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
            Files.copy(path("brotli"), out);
        }
        assertThat(load("brotli").rows()).isEqualTo(Map.of("1", "{'v':'x'}"));
        assertThat(Loaded.from(keyedBy("id"), packed).rows()).isEqualTo(Map.of("1", "{'v':'x'}"));
    }

    @Test
    void decodesFewRowsAtOnceWhereADictionaryRepeatsALargeValue() {
        AtomicLong bytes = new AtomicLong();
        Receiver<Row> count = (row, place) ->
                bytes.addAndGet(((Utf8) ((Row.Avro) row).fields().get("page")).getByteLength());
        try (InputFiles files = InputFiles.find(List.of(path("dictionary")))) {
            new Input(files, keyedBy("id")).read(Collections.nCopies(4, count), read -> {});
        }
        assertThat(bytes).hasValue(3000L * 400_000);
    }

    @Test
    void holdsOnlyAFewPagesOfALargeRowGroup() {
        AtomicLong items = new AtomicLong();
        Receiver<Row> count = (row, place) ->
                items.addAndGet(((List<?>) ((Row.Avro) row).fields().get("v")).size());
        try (InputFiles files = InputFiles.find(List.of(path("large-group")))) {
            new Input(files, keyedBy("id")).read(List.of(count), read -> {});
        }
        assertThat(items).hasValue(100_000_000);
    }

    @Test
    void assemblesListsAndNullsAcrossPagesGroupsAndBatches() {
        List<String> lists = List.of("[]", "[{'n':N}]", "[{'n':N},null]", "[{'n':N},null,{'n':N}]");
        assertThat(load("small-pages").rows()).hasSize(2500).allSatisfy((key, row) -> {
            int id = Integer.parseInt(key);
            String whole = "[" + String.join(",", lists.subList(0, id % 5)).replace("N", key) + "]";
            assertThat(row).isEqualTo("{'l':" + (id % 7 == 0 ? "null" : whole) + "}");
        });
    }

    private static Loaded load(String name) {
        return load(keyedBy("id"), name);
    }

    private static Loaded load(Dataset dataset, String name) {
        return Loaded.from(dataset, path(name));
    }

    private static Path path(String name) {
        return Path.of("src/test/resources/writers", name + ".parquet");
    }
}
