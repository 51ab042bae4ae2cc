package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.tarn.proto.Definition;
import dev.tarn.proto.Exported;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that {@code cat} has joined load whole, or are refused. */
class JoinedFilesTest {
    private static final Path RESOURCES = Path.of("src/test/resources");

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"wait-pandas", "wait-polars", "wait-duckdb", "wait-spark", "wait-fastparquet-ns"})
    void refusesParquetParts(String writer) throws IOException {
        byte[] part = Files.readAllBytes(RESOURCES.resolve("writers/" + writer + ".parquet"));
        byte[] other = Files.readAllBytes(RESOURCES.resolve("summarized/part.0.parquet"));
        for (byte[] joined : List.of(
                Bytes.concat(part, part),
                Bytes.concat(other, part, part),
                Bytes.concat(gzip(part), gzip(part)),
                gzip(Bytes.concat(part, other)))) {
            assertThatThrownBy(() -> load(joined)).hasMessageContainingAll("several Parquet files", "folder");
        }
    }

    @Test
    void refusesAParquetFileAfterTheStartOfAnother() throws IOException {
        byte[] part = Files.readAllBytes(RESOURCES.resolve("writers/wait-pandas.parquet"));
        assertThatThrownBy(() -> load(Bytes.concat(Arrays.copyOf(part, part.length - 50), part)))
                .hasMessageContaining("several Parquet files");
    }

    @Test
    void refusesAvroParts() throws IOException {
        assertThatThrownBy(() -> load(Bytes.concat(avro(1, 1), avro(2, 2)))).hasMessageContaining("joined");
        assertThatThrownBy(() -> load(Bytes.concat(avro(1, 1), avro(2, 1))))
                .as("with the same marker between blocks")
                .hasMessageContaining("damaged");
    }

    @Test
    void refusesBackups() throws IOException {
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        try (var out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            BackupFile.mark(Definition.getDefaultInstance(), Exported.getDefaultInstance(), out);
            out.create(BackupFile.SCHEMA, backup).append(ByteBuffer.allocate(0));
        }
        try (InputFiles files =
                InputFiles.find(List.of(file(Bytes.concat(backup.toByteArray(), backup.toByteArray()))))) {
            assertThatThrownBy(() -> files.backup().orElseThrow().readWhile(_ -> true))
                    .hasMessageMatching(".*rows (can't be read|goes on after).*");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,n\n1,1id,n\n2,2\n", "{\"id\":1,\"n\":1}{\"id\":2,\"n\":2}\n"})
    void refusesTextWhoseFirstPartLacksItsLastLineBreak(String text) {
        assertThatThrownBy(() -> load(text.getBytes(UTF_8))).hasMessageContaining(", line ");
    }

    @Test
    void handsOnNoFirstRowOfAPipeThatTheSecondShowsToBeShifted() throws IOException {
        byte[] text = "id,amount,coupon\nb,1,250,\nc,2,x\n".getBytes(UTF_8);
        List<Place> given = new ArrayList<>();
        try (CsvRows rows = new CsvRows(
                "pipe",
                TextStream.of(Files.newInputStream(file(text)), true),
                Columns.of(keyedBy("id")),
                InputOptions.defaults())) {
            assertThatThrownBy(() -> {
                        for (var chunk = rows.next(); chunk != null; chunk = rows.next()) {
                            chunk.rows().forEach((place, _) -> given.add(place));
                        }
                    })
                    .hasMessageContainingAll("line 2", "more cells");
        }
        assertThat(given).isEmpty();
    }

    private static byte[] avro(int id, int marker) throws IOException {
        Schema schema = SchemaBuilder.record("R")
                .fields()
                .requiredInt("id")
                .requiredInt("n")
                .endRecord();
        byte[] sync = new byte[16];
        Arrays.fill(sync, (byte) marker);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (var out = new DataFileWriter<>(new GenericDatumWriter<>(schema)).create(schema, file, sync)) {
            out.append(
                    new GenericRecordBuilder(schema).set("id", id).set("n", 1).build());
        }
        return file.toByteArray();
    }

    private static byte[] gzip(byte[] plain) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(plain);
        }
        return packed.toByteArray();
    }

    private Path file(byte[] content) throws IOException {
        return Files.write(dir.resolve("rows"), content);
    }

    private Loaded load(byte[] content) throws IOException {
        return Loaded.from(keyedBy("id"), file(content));
    }
}
