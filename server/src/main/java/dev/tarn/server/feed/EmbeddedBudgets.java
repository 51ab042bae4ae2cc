package dev.tarn.server.feed;

import dev.tarn.proto.Reply;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Resources;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a server spends on embedded readers. Nobody limits their number, so all that they take is budgeted, the live feed
 * included, and apart from what the cluster's own replicas take. A crowd then lags, and the server doesn't. Call it on the
 * loop alone.
 */
public final class EmbeddedBudgets {
    /** A reply costs the server about as much as sending this many bytes, however few it has. */
    private static final int REPLY_BYTES = 4 << 10;

    /** Most chunks of a live feed are far smaller than those of a copy. */
    private static final int FEED_STEP_BYTES = 16 << 10;

    private final Budget feeds;
    private final Budget copies;

    public EmbeddedBudgets(Resources resources) {
        feeds = new Budget(resources.loop(), resources.unlimitedBudgets(), FEED_STEP_BYTES);
        copies = new Budget(
                resources.loop(),
                resources.unlimitedBudgets(),
                resources.sizes().bulkChunk());
    }

    CompletableFuture<Reply> feed(long datasetId, Supplier<CompletableFuture<Reply>> step) {
        return run(feeds, Budget.Use.REBUILD, datasetId, step);
    }

    CompletableFuture<Reply> copy(Budget.Use use, long datasetId, Supplier<CompletableFuture<Reply>> step) {
        return run(copies, use, datasetId, step);
    }

    private static CompletableFuture<Reply> run(
            Budget budget, Budget.Use use, long datasetId, Supplier<CompletableFuture<Reply>> step) {
        return budget.run(
                use, datasetId, Timing.BULK_PATIENCE_MS, step, reply -> REPLY_BYTES + reply.getSerializedSize());
    }

    /** @param clusterCopying whether a push or a rebuild is passing through this server. Readers' copies give way */
    public void adjust(Budget.Load load, boolean clusterCopying) {
        feeds.adjust(load);
        copies.adjust(clusterCopying ? Budget.Load.SUFFERING : load);
    }

    public boolean aboveFloor() {
        return feeds.aboveFloor() || copies.aboveFloor();
    }
}
