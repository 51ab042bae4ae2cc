package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every row and entry of a file arrives as it is, and in its order, or the file is refused. */
class WholeInputTest {
    @TempDir
    Path dir;

    @Test
    void readsEachOfJoinedZlibStreamsAndRefusesWhatElseFollows() throws IOException {
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        for (int part = 0; part < 100; part++) {
            try (OutputStream out = new DeflaterOutputStream(joined)) {
                out.write(("{\"id\":" + part + ",\"n\":1}\n").getBytes(UTF_8));
            }
        }
        assertThat(load(joined.toByteArray()).rows()).hasSize(100);
        joined.writeBytes("{\"id\":100,\"n\":1}\n".getBytes(UTF_8));
        assertThatThrownBy(() -> load(joined.toByteArray())).hasMessageContaining("rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,s\n1,one\n2,t\0\0\0\0ree\n4,four\n", "id,s\n1,one\n2,tw\0"})
    void refusesACsvThatADownloadHasOnlyPartlyFilled(String text) throws IOException {
        assertThatThrownBy(() -> load(text.getBytes(UTF_8))).hasMessageContainingAll("line 3", "zero bytes");
        assertThat(load("id,s\n1,a\0b\n".getBytes(UTF_8)).rows()).containsEntry("1", "{'s':'a\\u0000b'}");
    }

    @Test
    void listsAFoldersNumbersInTheirOrder() throws IOException {
        for (String hour : List.of("hour=10", "hour=9", "hour=08")) {
            Files.writeString(Files.createDirectory(dir.resolve(hour)).resolve("part.json"), "{}");
        }
        assertThat(new Folders().list(dir).stream().map(file -> file.columns().get("hour")))
                .containsExactly("08", "9", "10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0009.json 000a.json 0010.json 00b2.json",
                "0009.json.gz 000a.json.zst 0010.jsonl 00b2.csv",
                "part-9.jsonl part-10.json part-11.json",
                "u-1799251200.jsonl u-1799251200.123456.jsonl u-1799251200.98765.jsonl u-1799251201.0.jsonl",
                "2027-01-06T16:00:00Z.csv 2027-01-06T16:00:00.123456Z.csv 2027-01-06T16:00:00.900Z.csv",
                "20270106_160000.123.csv 20270106_160000.9.csv",
                "2027-01-06.9.csv 2027-01-06.10.csv",
                "2027010616.9.csv 2027010616.10.csv",
                "part.9.csv part.10.csv",
                "ev-1799251200123.2.csv ev-1799251200123.9.csv ev-1799251200123.12.csv",
                "2027-01-06-16-00-00.98.csv 2027-01-06-16-00-00.99.csv 2027-01-06-16-00-00.100.csv",
                "0009UUID.json 000aUUID.json 0010UUID.json last.json",
                "9-0009UUID.json 9-000aUUID.json 10-0009UUID.json",
                "01JGFJJZ000000000000000009 01JGFJJZ00000000000000000A 01JGFJJZ000000000000000010 notes"
            })
    void listsCodesAsTextAndNumbersByValue(String inOrder) throws IOException {
        List<String> names = List.of(
                inOrder.replace("UUID", "0000-0000-7000-8000-000000000000").split(" "));
        for (String name : names) {
            Files.writeString(dir.resolve(name), "{}");
        }
        Files.createFile(dir.resolve("_SUCCESS"));
        assertThat(new Folders()
                        .list(dir).stream()
                                .map(file -> file.path().getFileName().toString()))
                .containsExactlyElementsOf(names);
    }

    @ParameterizedTest
    @CsvSource({"first, twice", "caf\u00e9s, UTF-8"})
    void refusesAnAvroMapWhoseEntriesWouldMerge(String key, String cause) throws IOException {
        Schema schema = SchemaBuilder.record("R")
                .fields()
                .requiredInt("id")
                .name("m")
                .type()
                .map()
                .values()
                .intType()
                .noDefault()
                .endRecord();
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (var out = new DataFileWriter<>(new GenericDatumWriter<>(schema)).create(schema, file)) {
            out.append(new GenericRecordBuilder(schema)
                    .set("id", 1)
                    .set("m", Map.of("first", 1, "other", 2))
                    .build());
        }
        assertThatThrownBy(() ->
                        load(file.toString(ISO_8859_1).replace("other", key).getBytes(ISO_8859_1)))
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource({"key-twice, twice", "keys-in-latin1, UTF-8"})
    void refusesAParquetMapWhoseEntriesWouldMerge(String name, String cause) {
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), Path.of("src/test/resources/writers", name + ".parquet")))
                .hasMessageContaining(cause);
    }

    @Test
    void refusesAFolderThatLacksItsFirstParts() throws IOException {
        for (int part : List.of(3, 4)) {
            Files.writeString(dir.resolve("part-0000" + part + ".json"), "{\"id\":" + part + ",\"n\":1}\n");
        }
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), dir)).hasMessageContaining("number 0 is missing");
    }

    @Test
    void takesFlinksPartsAndThoseThatEndInACarriageReturn() throws IOException {
        Files.createFile(dir.resolve("_SUCCESS"));
        for (String part : List.of("3", "71")) {
            Files.writeString(
                    dir.resolve("part-" + (part + "f2a9c1e").substring(0, 8) + "-1d3a-42e0-88ab-fbcdd247c2e1-0"),
                    "id,n\n" + part + ",1\n");
        }
        Files.writeString(dir.resolve("part-00000.csv"), "id,n\r5,1\r");
        assertThat(Loaded.from(keyedBy("id"), dir).rows()).hasSize(3);
    }

    @Test
    void refusesAnIntegerThatADoubleWouldRound() throws IOException {
        Dataset dataset = keyedBy("id").toBuilder().addSchemas("""
                {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "v", "type": "double"}]}""").build();
        Path file = Files.writeString(dir.resolve("rows"), "id,v\n1,12345678901234567891\n");
        assertThatThrownBy(() -> Loaded.from(dataset, file)).hasMessageContaining("'v'");
    }

    @Test
    void anUnsignedKeyOfADatasetOfBytesIsItsDigits() {
        Schema unsigned = LogicalTypes.decimal(20, 0).addToSchema(Schema.create(Schema.Type.BYTES));
        Schema schema = SchemaBuilder.record("R")
                .fields()
                .name("key")
                .type(unsigned)
                .noDefault()
                .requiredString("value")
                .endRecord();
        Row row = new Row.Avro(new GenericRecordBuilder(schema)
                .set("key", ByteBuffer.wrap(new byte[] {49}))
                .set("value", "v")
                .build());
        assertThat(row.key(DatasetCodec.of(keyedBy()))).asString(UTF_8).isEqualTo("49");
    }

    @Test
    void textInAUnionStaysAsItIs() throws IOException {
        Dataset dataset = keyedBy("id").toBuilder().addSchemas("""
                {"type": "record", "name": "R", "fields": [
                  {"name": "id", "type": "long"}, {"name": "v", "type": ["null", "string", "long"]}]}""").build();
        Path file = Files.writeString(dir.resolve("rows"), "id,v\n1,\" two words \"\n2,7\n3,\n");
        assertThat(Loaded.from(dataset, file).rows().values())
                .containsExactly("{'v':' two words '}", "{'v':7}", "{'v':null}");
    }

    @Test
    void aFileWithARemovedColumnKeepsTheOldNameOfARenamedOne() throws IOException {
        Schema first = SchemaBuilder.record("R")
                .fields()
                .requiredLong("id")
                .optionalLong("score")
                .optionalLong("old")
                .endRecord();
        Dataset dataset = keyedBy("id").toBuilder()
                .addSchemas(first.toString())
                .addSchemas("""
                {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"},
                  {"name": "rank", "aliases": ["score"], "type": ["null", "long"], "default": null}]}""")
                .build();
        Path avro = dir.resolve("rows.avro");
        try (var out = new DataFileWriter<>(new GenericDatumWriter<>(first)).create(first, avro.toFile())) {
            out.append(new GenericRecordBuilder(first)
                    .set("id", 1L)
                    .set("score", 2L)
                    .set("old", 3L)
                    .build());
        }
        for (Path file : List.of(avro, Files.writeString(dir.resolve("rows.csv"), "ID,score,old\n1,2,3\n"))) {
            assertThat(Loaded.from(dataset, file).rows()).containsEntry("1", "{'rank':2}");
        }
        assertThat(Columns.of(dataset).respell(List.of("id", "score", "old", "event"), Columns::untyped))
                .as("beside a column of ids")
                .contains("score");
    }

    private Loaded load(byte[] content) throws IOException {
        return Loaded.from(keyedBy("id"), Files.write(dir.resolve("rows"), content));
    }
}
