package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobEnd;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a write for which Spark has computed part of a shuffle again. If the rows came out differently the second
 * time, tasks from before and after hold overlapping shares of them, and keys are missing with no sign. Spark's own
 * checksums catch that, so with them on, or with the caller's word, a retry is accepted.
 *
 * <p>It watches the jobs that its creator's thread starts until it is closed.
 */
final class StageRetries extends SparkListener implements AutoCloseable {
    private static final List<String> CHECKSUMS = List.of(
            "spark.sql.shuffle.orderIndependentChecksum.enabled",
            "spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch");
    private static final String WRITE = "tarn.write";
    private static final String LAST_JOB = "tarn.lastJob";

    private final SparkContext context;
    private final boolean retriesAreSafe;
    private final String id = UUID.randomUUID().toString();
    /** The stage that was run again, or an empty text. It completes once the last job's events have all been seen. */
    private final CompletableFuture<String> verdict = new CompletableFuture<>();

    // Only the listener's thread uses these before the verdict.
    private final Set<Object> shuffles = new HashSet<>();
    private @Nullable String retried;
    private int lastJob = -1;

    StageRetries(SparkSession spark, boolean deterministic) {
        context = spark.sparkContext();
        // A Spark that doesn't know a setting takes it all the same, but doesn't call it modifiable.
        retriesAreSafe = deterministic
                || CHECKSUMS.stream()
                        .allMatch(setting -> spark.conf().isModifiable(setting)
                                && Boolean.parseBoolean(spark.conf().get(setting)));
        context.setLocalProperty(WRITE, id);
        // The shared queue drops events when another listener is slow.
        context.listenerBus().addToQueue(this, "tarn");
    }

    /** Runs the write's last job. */
    <T> List<T> collect(JavaRDD<T> results) {
        context.setLocalProperty(LAST_JOB, id);
        List<T> collected = results.collect();
        String stage = retriedStage();
        if (!stage.isEmpty()) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "Spark lost shuffle output and ran " + stage + " again, so keys may be missing if the rows came out"
                            + " differently. Run the job again. To go on through such a loss, set " + CHECKSUMS
                            + " to true (Spark 4.1), or give the option deterministic=true if the data frame always has"
                            + " the same rows");
        }
        return collected;
    }

    /**
     * Whether the jobs so far can be trusted. If not, it discards all of their shuffles, since a later one may mix rows from before and
     * after the loss.
     */
    boolean keepIfSound() {
        context.setLocalProperty(LAST_JOB, id);
        // A job without tasks, whose events follow all others.
        var unused = JavaSparkContext.fromSparkContext(context).emptyRDD().collect();
        if (retriedStage().isEmpty()) {
            return true;
        }
        MapOutputTrackerMaster outputs = (MapOutputTrackerMaster) context.env().mapOutputTracker();
        shuffles.stream()
                .map(Integer.class::cast)
                .filter(outputs::containsShuffle)
                .forEach(outputs::unregisterAllMapAndMergeOutput);
        return false;
    }

    private String retriedStage() {
        return retriesAreSafe ? "" : await(verdict.orTimeout(1, MINUTES));
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted event) {
        if (event.properties() == null || !id.equals(event.properties().getProperty(WRITE))) {
            return;
        }
        // An adaptive plan runs many jobs, and a later one fills a shuffle's gaps in a new stage's first attempt.
        StageInfo stage = event.stageInfo();
        boolean refills = stage.shuffleDepId().isDefined()
                && stage.numTasks() > 0
                && (!shuffles.add(stage.shuffleDepId().get())
                        || stage.numTasks() < stage.rddInfos().head().numPartitions());
        if (stage.attemptNumber() > 0 || refills) {
            retried = "stage " + stage.stageId();
        }
    }

    @Override
    public void onJobStart(SparkListenerJobStart event) {
        if (event.properties() != null && id.equals(event.properties().getProperty(LAST_JOB))) {
            lastJob = event.jobId();
        }
    }

    @Override
    public void onJobEnd(SparkListenerJobEnd event) {
        if (event.jobId() == lastJob) {
            verdict.complete(retried == null ? "" : retried);
        }
    }

    @Override
    public void close() {
        context.removeSparkListener(this);
        context.setLocalProperty(WRITE, null);
        context.setLocalProperty(LAST_JOB, null);
    }
}
