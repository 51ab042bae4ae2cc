package dev.tarn.bench.bulk;

import dev.tarn.bench.Cpu;
import dev.tarn.input.Input;
import dev.tarn.input.InputFiles;
import dev.tarn.input.Receiver;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.push.SchemaPlan;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Reads and encodes Parquet files of 15 KB lists as {@code tarn push} does, without sending them. */
final class Encoding {
    private static final int FILES = 8;
    private static final int PASSES = 3;
    private static final Dataset EMPTY = Dataset.newBuilder()
            .setSpec(
                    DatasetSpec.newBuilder().setName("encoded").setPartitions(1).addKeyColumns("id"))
            .build();

    private Encoding() {}

    static void measure(Path dir, Figures figures) throws IOException {
        Files.createDirectories(dir);
        for (int file = 0; file < FILES; file++) {
            EmbeddingFile.write(dir.resolve(file + ".parquet"), (long) file * EmbeddingFile.ROWS);
        }
        double bytes = (double) FILES * EmbeddingFile.ROWS * EmbeddingFile.ROW_BYTES;
        // These passes also warm the code up.
        figures.put("encoded_bytes_per_float", Float.BYTES * (double) encodeInPasses(dir) / PASSES / bytes);
        long cpuBefore = Cpu.nanosOf(ProcessHandle.current());
        var _ = encodeInPasses(dir);
        double cpuSeconds = (Cpu.nanosOf(ProcessHandle.current()) - cpuBefore) / 1e9;
        figures.put("encode_mb_per_core_second", PASSES * bytes / 1e6 / cpuSeconds);
    }

    /** Returns the size of all the values. */
    private static long encodeInPasses(Path dir) {
        LongAdder bytes = new LongAdder();
        for (int pass = 0; pass < PASSES; pass++) {
            try (InputFiles files = InputFiles.find(List.of(dir)).open(false)) {
                Input input = new Input(files, EMPTY);
                DatasetCodec codec = DatasetCodec.of(new SchemaPlan(EMPTY, input.schemas()).dataset())
                        .newestOnly();
                Receiver<Row> encoder = (row, _) -> {
                    var _ = row.key(codec);
                    bytes.add(row.value(codec).length);
                };
                input.read(Collections.nCopies(Input.threads(), encoder), _ -> {});
            }
        }
        return bytes.sum();
    }
}
