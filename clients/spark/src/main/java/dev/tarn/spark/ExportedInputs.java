package dev.tarn.spark;

import dev.tarn.proto.Exported;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.ExportMark;
import dev.tarn.push.Inheritance;
import dev.tarn.push.SuspectKeys;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.slf4j.LoggerFactory;

/** Stops a job that has read Tarn's exports from bringing back keys that were erased since. */
final class ExportedInputs {
    /** The names that {@code tarn export} writes, but for those of Spark's own output. */
    private static final Pattern NAME =
            Pattern.compile("(?i)(?!part-\\d{5}-)(.*\\.(avro|jsonl|ndjson|json|txt)|[^.]*)(\\.gz)?");

    /** A lambda that captures a relocated class can't be deserialized. */
    private record IsSuspect(SuspectKeys suspects) implements Function<Row, Boolean> {
        @Override
        public Boolean call(Row entry) {
            return !suspects.ledgersOf(RowEncoder.key(entry)).isEmpty();
        }
    }

    private ExportedInputs() {}

    /** Takes a pass over the entries only if some erasure may apply. */
    static void check(Dataset<Row> rows, JavaRDD<Row> entries, TarnPush push, Confirmed confirmed) {
        Configuration hadoop = rows.sparkSession().sessionState().newHadoopConf();
        List<Exported> exports = Arrays.stream(rows.inputFiles())
                .parallel()
                .map(file -> new Path(URI.create(file)))
                .filter(path -> NAME.matcher(path.getName()).matches())
                .flatMap(path -> mark(path, hadoop).stream())
                .toList();
        Inheritance erasures = Inheritance.ofJob(push.client, push.job.dataset(), exports, confirmed);
        SuspectKeys suspects = erasures.suspects();
        if (!suspects.isEmpty()) {
            entries.filter(new IsSuspect(suspects))
                    .take(1)
                    .forEach(entry -> erasures.requireUnsuspected(RowEncoder.key(entry)));
        }
    }

    private static Optional<Exported> mark(Path path, Configuration hadoop) {
        String name = path.getName().toLowerCase(Locale.ROOT);
        try (InputStream stored = path.getFileSystem(hadoop).open(path);
                InputStream in = new BufferedInputStream(name.endsWith(".gz") ? new GZIPInputStream(stored) : stored)) {
            return name.endsWith(".avro")
                    ? ExportMark.inAvro(new DataFileStream<>(in, new GenericDatumReader<>()))
                    : ExportMark.inJsonLines(in);
        } catch (IOException e) {
            // The job may have cached it, or read it with credentials that only its reader has.
            LoggerFactory.getLogger(ExportedInputs.class)
                    .warn("Can't tell whether {} is an export with erased keys: {}", path, e.toString());
            return Optional.empty();
        }
    }
}
