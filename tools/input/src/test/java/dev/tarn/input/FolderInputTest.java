package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.tarn.records.AvroTypes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderInputTest {
    private static final Schema ROW = SchemaBuilder.record("R")
            .fields()
            .requiredLong("ID")
            .requiredString("text")
            .endRecord();

    @TempDir
    Path dir;

    @Test
    void addsHivesFolderColumnsAndSkipsMarkers() throws IOException {
        writeAvro("shop=7/city=a%2Fb+c/000000_0", 1);
        writeAvro("shop=8/city=__HIVE_DEFAULT_PARTITION__/000000_0", 1);
        writeAvro("shop=8/city=x/000000_0", 0);
        write("shop=8/city=x/000001_0", "");
        write("shop=8/city=x/.000000_0.crc", "junk");
        write("_SUCCESS", "{\"committer\":\"magic\"}");
        assertThat(Loaded.from(keyedBy("shop", "id"), dir).rows())
                .isEqualTo(Map.of("7,0", "{'text':'t0','city':'a/b+c'}", "8,0", "{'text':'t0','city':null}"));
    }

    @Test
    void keepsLeadingZerosInAFoldersName() throws IOException {
        write("zip=0123/part-0.json", "{\"n\":1}");
        write("zip=123/part-0.json", "{\"n\":2}");
        assertThat(Loaded.from(keyedBy("zip"), dir).rows()).isEqualTo(Map.of("0123", "{'n':1}", "123", "{'n':2}"));
    }

    @Test
    void refusesTheOutputOfAJobThatStillRuns() throws IOException {
        write("part-0.json", "{\"id\":1}");
        write("_temporary/0/part-1.json", "{\"id\":2}");
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), dir)).hasMessageContaining("has not finished");
    }

    @ParameterizedTest
    @ValueSource(strings = {"_delta_log/0.json", "_spark_metadata/0", "metadata/00001-9f-0a.metadata.json"})
    void refusesAnyFolderOfATableWhoseLogSaysWhichFilesCount(String log) throws IOException {
        write("table/" + log, "{}");
        write("table/data/day=1/part-0.json", "{\"id\":1}");
        for (String folder : List.of("", "table", "table/data/day=1")) {
            assertThatThrownBy(() -> Loaded.from(keyedBy("id"), dir.resolve(folder)))
                    .hasMessageContaining("Push it from Spark");
        }
    }

    @Test
    void readsEveryBlockOfAnAvroFileAndNoticesAMissingEnd() throws IOException {
        Path file = writeAvro("rows.avro", 50_000);
        assertThat(Loaded.from(keyedBy("id"), file).rows()).hasSize(50_000).containsEntry("49999", "{'text':'t49999'}");

        byte[] whole = Files.readAllBytes(file);
        for (int missing : new int[] {1, 100, whole.length / 2}) {
            Files.write(file, Arrays.copyOf(whole, whole.length - missing));
            assertThatThrownBy(() -> Loaded.from(keyedBy("id"), file)).hasMessageContaining("rows.avro");
        }
    }

    @Test
    void noticesAnAvroBlockWithMoreRowsThanItCounts() throws IOException {
        Path file = writeAvro("rows.avro", 3);
        byte[] bytes = Files.readAllBytes(file);
        byte[] sync = Arrays.copyOfRange(bytes, bytes.length - DataFileConstants.SYNC_SIZE, bytes.length);
        // No checksum covers the count, which follows the header's marker in zigzag form.
        bytes[Bytes.indexOf(bytes, sync) + sync.length] = 2 * 2;
        Files.write(file, bytes);
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), file)).hasMessageContainingAll("rows.avro", "damaged");
    }

    @Test
    void refusesAnAncientDateInAvroFromSparksOldCalendar() throws IOException {
        assertThat(Loaded.from(keyedBy("id"), avroWithAncientDate("3.5.1")).rows())
                .containsEntry("1", "{'days':['0001-01-01']}");
        Path old = avroWithAncientDate("2.4.8");
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), old)).hasMessageContainingAll("column days", "calendar");
    }

    private Path avroWithAncientDate(String sparkVersion) throws IOException {
        Schema date = LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
        Schema schema = AvroTypes.record(
                "r",
                List.of("id", "days"),
                List.of(Schema.create(Schema.Type.INT), AvroTypes.nullable(Schema.createArray(date))));
        Path file = write(sparkVersion + ".avro", "");
        try (DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            out.setMeta("org.apache.spark.version", sparkVersion).create(schema, file.toFile());
            out.append(new GenericRecordBuilder(schema)
                    .set("id", 1)
                    .set("days", List.of(-719_162))
                    .build());
        }
        return file;
    }

    private Path write(String name, String text) throws IOException {
        Path file = dir.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    private Path writeAvro(String name, int rows) throws IOException {
        Path file = write(name, "");
        try (DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>(ROW))) {
            out.setCodec(CodecFactory.snappyCodec()).create(ROW, file.toFile());
            for (long id = 0; id < rows; id++) {
                out.append(new GenericRecordBuilder(ROW)
                        .set("ID", id)
                        .set("text", "t" + id)
                        .build());
            }
        }
        return file;
    }
}
