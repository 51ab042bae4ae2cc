package dev.tarn.spark;

import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.KeyHash;
import dev.tarn.push.AsOf;
import dev.tarn.push.HiddenWrites;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.slf4j.LoggerFactory;

/** Stops a job whose files are older than saved writes that its push would hide. */
final class StaleInputs {
    private StaleInputs() {}

    /** Takes a pass over a patch's entries if the stream has writes that it may hide. */
    static void check(Dataset<Row> rows, JavaRDD<Row> entries, TarnPush push, WriteOptions options) {
        if (!push.asOf.movesWithThePush()) {
            return;
        }
        Optional<Instant> written = written(rows);
        Confirmed confirmed = options.toSeal().confirmed();
        boolean isNow = push.asOf.equals(AsOf.NOW);
        HiddenWrites hidden = new HiddenWrites(push.client, push.job, written, confirmed, isNow);
        Set<Long> hashes = hidden.keysInQuestion();
        if (!hashes.isEmpty()) {
            entries.map(RowEncoder::key)
                    .filter(key -> hashes.contains(KeyHash.of(key)))
                    .collect()
                    .forEach(hidden::notePatched);
        }
        if (isNow && written.isEmpty() && !push.precedesInput && !confirmed.has(Check.HIDDEN_WRITES)) {
            hidden.requireNone();
        }
        hidden.requireNoneAfterInput();
        hidden.report().ifPresent(LoggerFactory.getLogger(StaleInputs.class)::warn);
    }

    /** Empty if the job reads more than files, since another source may be live. */
    private static Optional<Instant> written(Dataset<Row> rows) {
        if (rows.queryExecution().optimizedPlan().exists(StaleInputs::mayBeLive)) {
            return Optional.empty();
        }
        Configuration hadoop = rows.sparkSession().sessionState().newHadoopConf();
        return Arrays.stream(rows.inputFiles())
                .parallel()
                .map(file -> modified(new Path(URI.create(file)), hadoop))
                .max(Comparator.naturalOrder());
    }

    private static boolean mayBeLive(LogicalPlan step) {
        return step.subqueries().nonEmpty()
                || (step instanceof LeafNode
                        && !(step instanceof LogicalRelation table && table.relation() instanceof HadoopFsRelation));
    }

    private static Instant modified(Path path, Configuration hadoop) {
        try {
            return Instant.ofEpochMilli(
                    path.getFileSystem(hadoop).getFileStatus(path).getModificationTime());
        } catch (IOException e) {
            // The job may read it with credentials that only its reader has.
            return Instant.now();
        }
    }
}
