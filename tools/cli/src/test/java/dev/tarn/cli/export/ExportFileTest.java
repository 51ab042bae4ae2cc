package dev.tarn.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.input.InputFiles;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.SavedWrites;
import dev.tarn.records.DatasetCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportFileTest {
    private static final Dataset BYTES = Dataset.getDefaultInstance();

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"rows.jsonl", "rows.jsonl.gz"})
    void aPushKnowsAnExportOfJsonLines(String name) throws IOException {
        Exported batch = Exported.getDefaultInstance();
        Exported version = Exported.newBuilder()
                .setWrites(SavedWrites.getDefaultInstance())
                .build();
        assertThat(export("batch-" + name, batch, batch)).contains(batch);
        assertThat(export(name, version, version)).contains(version);
        Exported timed = version.toBuilder().setTakesEventTimes(true).build();
        assertThat(export("timed-" + name, timed, timed)).contains(timed);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", " \n", "\t\n", ""})
    void aJobsJsonLinesAreNoExport(String end) throws IOException {
        assertThat(read(Files.writeString(dir.resolve("night.jsonl"), "{\"id\":1}" + end)))
                .isEmpty();
    }

    @Test
    void aBackupHasTheTimesThatAreKnownAtItsEnd() throws IOException {
        Exported.Builder age = Exported.newBuilder().setAsOfMs(0);
        age.getWritesBuilder().setDatasetId(7).setBeforeMs(0);
        Exported first = age.build();
        age.setAsOfMs(1_800_000_009_000L).getWritesBuilder().setBeforeMs(1_800_000_000_000L);
        assertThat(export("rows.backup", first, age.build())).contains(age.build());
    }

    private Optional<Exported> export(String name, Exported first, Exported last) throws IOException {
        try (ExportFile out = new ExportFile(dir.resolve(name), BYTES, first)) {
            out.add(DatasetCodec.of(BYTES), "k".getBytes(UTF_8), "v".getBytes(UTF_8));
            out.finish(last);
        }
        return read(dir.resolve(name));
    }

    private static Optional<Exported> read(Path file) {
        try (InputFiles files = InputFiles.find(List.of(file))) {
            return files.exported();
        }
    }
}
