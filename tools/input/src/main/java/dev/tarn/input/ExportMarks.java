package dev.tarn.input;

import com.google.common.io.ByteStreams;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.Limits;
import dev.tarn.push.ExportMark;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.apache.avro.file.DataFileReader;

/** Tells which of an input's files {@code tarn export} has written. */
final class ExportMarks {
    private ExportMarks() {}

    static Optional<Exported> read(InputFile file) {
        try {
            return switch (file.format()) {
                case AVRO -> readAvro(file);
                case JSON_LINES -> readFirstLine(file);
                case EMPTY, PARQUET, CSV -> Optional.empty();
            };
        } catch (IOException | RuntimeException e) {
            throw InputSource.unreadable(file.name(), e);
        }
    }

    private static Optional<Exported> readAvro(InputFile file) throws IOException {
        try (DataFileReader<?> reader = new AvroFile<>(file.path())) {
            return ExportMark.inAvro(reader)
                    .map(mark -> mark.getDatasetName().isEmpty() ? named(mark, file) : mark)
                    .map(mark -> mayHidePatches(mark, file) ? withUnknownEvents(mark) : mark);
        }
    }

    /**
     * The command of release 0.3.0, which gave no ends, knew nothing of patches and their event times. It met those only in a later cluster. Such a
     * cluster's backup begins with marks, while nothing in an Avro export tells.
     */
    private static boolean mayHidePatches(Exported mark, InputFile file) {
        if (!mark.hasWrites() || mark.getEndsCount() > 0) {
            return false;
        }
        boolean[] ofLaterCluster = {true};
        BackupFile.of(file)
                .ifPresent(backup -> backup.readWhile(first -> {
                    ofLaterCluster[0] = first.hasMarks();
                    return false;
                }));
        return ofLaterCluster[0];
    }

    /** A patch has no event from after the export. */
    private static Exported withUnknownEvents(Exported mark) {
        long beforeMs = mark.getWrites().getBeforeMs();
        long exportedMs = Math.max(mark.getAsOfMs(), beforeMs > 0 ? beforeMs : System.currentTimeMillis());
        return mark.toBuilder()
                .setEventsUnknownBeforeMs(Math.max(mark.getEventsUnknownBeforeMs(), exportedMs))
                .build();
    }

    /** A backup of release 0.4.0 names its dataset only in its definition. */
    private static Exported named(Exported mark, InputFile file) {
        return BackupFile.of(file)
                .map(backup -> mark.toBuilder()
                        .setDatasetName(backup.definition().getSpec().getName())
                        .build())
                .orElse(mark);
    }

    private static Optional<Exported> readFirstLine(InputFile file) throws IOException {
        TextStream pipe = file.pipe();
        if (pipe == null) {
            try (InputStream text = TextStream.of(file.path()).text()) {
                return ExportMark.inJsonLines(text);
            }
        }
        pipe.text().mark(Limits.VALUE_BYTES);
        Optional<Exported> mark = ExportMark.inJsonLines(ByteStreams.limit(pipe.text(), Limits.VALUE_BYTES));
        pipe.text().reset();
        pipe.text().mark(0);
        return mark;
    }
}
