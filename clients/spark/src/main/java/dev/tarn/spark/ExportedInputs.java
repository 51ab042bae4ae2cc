package dev.tarn.spark;

import com.github.luben.zstd.ZstdInputStream;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.ExportMark;
import dev.tarn.push.Inheritance;
import dev.tarn.push.SuspectKeys;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.slf4j.LoggerFactory;

/** Stops a job that has read Tarn's exports from bringing back keys that were erased since. */
final class ExportedInputs {
    /** The names that {@code tarn export} writes, but for those of Spark's own output. */
    private static final Pattern NAME = Pattern.compile(
            "(?i)(?!part-\\d{5}-)(.*\\.(avro|jsonl|ndjson|json|txt)|[^.]*)(\\.(gz|bz2|zstd?|lz4|snappy|deflate))?");

    /** A lambda that captures a relocated class can't be deserialized. */
    private record IsSuspect(SuspectKeys suspects) implements Function<Row, Boolean> {
        @Override
        public Boolean call(Row entry) {
            return !suspects.ledgersOf(RowEncoder.key(entry)).isEmpty();
        }
    }

    private ExportedInputs() {}

    static void check(Dataset<Row> rows, JavaRDD<Row> entries, TarnPush push, Confirmed confirmed) {
        Inheritance erasures = Inheritance.ofJob(push.client, push.job.dataset(), of(rows), confirmed);
        push.job.inherit(erasures);
        check(entries, erasures);
    }

    /** The mark of each export that the rows were read from. */
    static List<Exported> of(Dataset<Row> rows) {
        Configuration hadoop = rows.sparkSession().sessionState().newHadoopConf();
        CompressionCodecFactory codecs = new CompressionCodecFactory(hadoop);
        return ReadFiles.of(rows).parallelStream()
                .filter(path -> NAME.matcher(path.getName()).matches())
                .flatMap(path -> mark(path, hadoop, codecs).stream())
                .toList();
    }

    /** Takes a pass over the entries only if some erasure may apply. */
    static void check(JavaRDD<Row> entries, Inheritance erasures) {
        SuspectKeys suspects = erasures.suspects();
        if (!suspects.isEmpty()) {
            entries.filter(new IsSuspect(suspects))
                    .take(1)
                    .forEach(entry -> erasures.requireUnsuspected(RowEncoder.key(entry)));
        }
    }

    private static Optional<Exported> mark(Path path, Configuration hadoop, CompressionCodecFactory codecs) {
        String name = path.getName().toLowerCase(Locale.ROOT);
        CompressionCodec codec = codecs.getCodec(path);
        try (InputStream stored = path.getFileSystem(hadoop).open(path);
                InputStream in = new BufferedInputStream(
                        name.matches(".*\\.zstd?")
                                ? new ZstdInputStream(stored)
                                : codec == null ? stored : codec.createInputStream(stored))) {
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
