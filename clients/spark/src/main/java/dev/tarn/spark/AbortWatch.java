package dev.tarn.spark;

import dev.tarn.protocol.TarnException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a write's jobs once its push is aborted. Tasks talk only to the log, so they would compute all their rows,
 * and then wait minutes for a topic that is gone.
 *
 * <p>It watches the jobs that its creator's thread starts until it is closed.
 */
final class AbortWatch extends SparkListener implements AutoCloseable {
    private static final String WATCH = "tarn.watch";
    private static final String INTERRUPT = "spark.job.interruptOnCancel";

    private final SparkContext context;
    private final CompletableFuture<TarnException> aborted;
    private final String id = UUID.randomUUID().toString();
    private final @Nullable String interruptedBefore;

    AbortWatch(SparkContext context, CompletableFuture<TarnException> aborted) {
        this.context = context;
        this.aborted = aborted;
        interruptedBefore = context.getLocalProperty(INTERRUPT);
        context.setLocalProperty(INTERRUPT, "true");
        context.setLocalProperty(WATCH, id);
        context.listenerBus().addToQueue(this, "tarn");
    }

    @Override
    public void onJobStart(SparkListenerJobStart event) {
        if (event.properties() != null && id.equals(event.properties().getProperty(WATCH))) {
            aborted.thenAccept(cause -> context.cancelJob(event.jobId(), cause.getMessage()));
        }
    }

    @Override
    public void close() {
        context.removeSparkListener(this);
        context.setLocalProperty(WATCH, null);
        context.setLocalProperty(INTERRUPT, interruptedBefore);
    }
}
