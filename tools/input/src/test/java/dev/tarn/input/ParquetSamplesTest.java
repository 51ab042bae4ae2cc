package dev.tarn.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.StructAccessor;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Row;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares every stored value with the library's own row reader, which shares none of our assembly or types. */
@Tag("long")
class ParquetSamplesTest {
    private static final Path SAMPLES =
            Path.of("../../../shared/samples").toAbsolutePath().normalize();
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final Comparator<JsonNode> SAME_SCALAR = (a, b) -> a.isNumber() && b.isNumber()
            ? a.decimalValue().compareTo(b.decimalValue())
            : a.isNull() == b.isNull() && a.asText().equals(b.asText()) ? 0 : 1;

    @BeforeEach
    void needsSamples() {
        assumeTrue(Files.isDirectory(SAMPLES), "Skipped, because there are no samples in " + SAMPLES);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            feast/document_embeddings, document_id, 10
            feast/driver_stats, driver_id, 1808
            feast/zipcode_table, zipcode, 28844
            formats/alltypes_plain, id, 8
            formats/alltypes_plain.snappy, id, 2
            formats/alltypes_tiny_pages, id, 7300
            formats/datapage_v2.snappy, b, 5
            formats/delta_encoding_optional_column, c_customer_sk, 100
            formats/fixed_length_decimal, value, 24
            formats/int64_decimal, value, 24
            formats/lz4_raw_compressed_larger, a, 10000
            formats/nested_maps.snappy, b, 6
            formats/nonnullable.impala, ID, 1
            formats/nullable.impala, id, 7
            formats/repeated_no_annotation, id, 6
            people-you-may-know/night-1/part-00000.zstd, member_id, 9285
            """)
    void everyValueIsExact(String name, String key, int count) throws IOException {
        Path file = SAMPLES.resolve(name + ".parquet");
        List<JsonNode> stored = stored(file, key);
        assertThat(stored).hasSize(count);
        try (ParquetFileReader reader = ParquetFileReader.open(dev.hardwood.InputFile.of(file));
                RowReader rows = reader.rowReader()) {
            for (JsonNode row : stored) {
                assertThat(rows.hasNext()).isTrue();
                rows.next();
                JsonNode expected = toJson(rows);
                assertThat(row.equals(SAME_SCALAR, expected))
                        .as("%s against %s", row, expected)
                        .isTrue();
            }
        }
    }

    @Test
    void aFileThatIsCutShortIsNamed(@TempDir Path dir) throws IOException {
        byte[] whole = Files.readAllBytes(SAMPLES.resolve("feast/zipcode_table.parquet"));
        Path file = Files.write(dir.resolve("000000_0"), Arrays.copyOf(whole, whole.length / 2));
        assertThatThrownBy(() -> stored(file, "zipcode"))
                .isInstanceOf(TarnException.class)
                .hasMessageContaining(file + " can't be read");
    }

    private static List<JsonNode> stored(Path file, String key) {
        List<JsonNode> rows = new ArrayList<>();
        try (InputFiles files = InputFiles.find(List.of(file))) {
            Input input = new Input(files, Loaded.keyedBy(key));
            DatasetCodec codec = DatasetCodec.of(new SchemaPlan(Loaded.keyedBy(key), input.schemas()).dataset());
            Receiver<Row> collect = (row, place) -> {
                ObjectNode value =
                        (ObjectNode) Json.parse(codec.values().reader().toJson(row.value(codec)));
                rows.add(value.set(key, codec.keys().toJson(row.key(codec))));
            };
            input.read(List.of(collect), bytes -> {});
        }
        return rows;
    }

    private static JsonNode toJson(Object value) {
        return switch (value) {
            case null -> NODES.nullNode();
            case StructAccessor struct -> {
                ObjectNode object = NODES.objectNode();
                for (int i = 0; i < struct.getFieldCount(); i++) {
                    object.set(struct.getFieldName(i), toJson(struct.isNull(i) ? null : struct.getValue(i)));
                }
                yield object;
            }
            case PqMap map -> {
                ObjectNode object = NODES.objectNode();
                map.getEntries().forEach(entry -> object.set(entry.getKey().toString(), toJson(entry.getValue())));
                yield object;
            }
            case PqList list -> {
                ArrayNode array = NODES.arrayNode();
                list.values().forEach(element -> array.add(toJson(element)));
                yield array;
            }
            case BigDecimal decimal -> NODES.textNode(decimal.toPlainString());
            case Number number -> NODES.numberNode(new BigDecimal(number.toString()));
            case byte[] bytes -> NODES.textNode(Base64.getEncoder().encodeToString(bytes));
            case LocalDateTime time -> NODES.textNode(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time));
            default -> NODES.textNode(value.toString());
        };
    }
}
