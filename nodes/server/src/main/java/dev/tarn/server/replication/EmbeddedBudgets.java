package dev.tarn.server.replication;

import dev.tarn.proto.Reply;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.work.Budget;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What a server spends on embedded readers. Nobody limits their number, so all that they take is budgeted, the live stream
 * included, and apart from what the cluster's own replicas take. A crowd then lags, and the server doesn't. Call it on the
 * loop alone.
 */
public final class EmbeddedBudgets {
    /** A reply costs the server about as much as sending this many bytes, however few it has. */
    private static final int REPLY_BYTES = 4 << 10;

    /** Most chunks of the live stream are far smaller than those of a copy. */
    private static final int STREAM_STEP_BYTES = 16 << 10;

    /** Polls are held so that their replies come at about this rate, and a crowd gets fewer and larger chunks. */
    private static final int REPLIES_PER_MS = 2;

    /** A reply that has waited longer for the budget tells its reader so. */
    private static final long RATIONED_MS = 100;

    private final Loop loop;
    private final Budget streams;
    private final Budget copies;
    private int polls;

    public EmbeddedBudgets(Loop loop, boolean unlimited, int copyStepBytes) {
        this.loop = loop;
        streams = new Budget(loop, unlimited, STREAM_STEP_BYTES);
        copies = new Budget(loop, unlimited, copyStepBytes);
    }

    /** Answers a poll of the live stream, no sooner than it has news. */
    public CompletableFuture<Reply> poll(
            long datasetId, CompletableFuture<?> news, Supplier<CompletableFuture<Reply>> step) {
        CompletableFuture<Void> held = new CompletableFuture<>();
        loop.schedule(Math.min(++polls / REPLIES_PER_MS, Timing.POLL_WAIT_MS), () -> held.complete(null));
        return CompletableFuture.allOf(news, held)
                .thenCompose(_ -> run(streams, Budget.Use.REBUILD, datasetId, step))
                .whenCompleteAsync((_, _) -> polls--, loop);
    }

    public CompletableFuture<Reply> copy(Budget.Use use, long datasetId, Supplier<CompletableFuture<Reply>> step) {
        return run(copies, use, datasetId, step);
    }

    private CompletableFuture<Reply> run(
            Budget budget, Budget.Use use, long datasetId, Supplier<CompletableFuture<Reply>> step) {
        long queuedMs = loop.nowMs();
        return budget.run(
                use,
                datasetId,
                Timing.BULK_PATIENCE_MS,
                () -> loop.nowMs() - queuedMs > RATIONED_MS
                        ? step.get().thenApply(EmbeddedBudgets::rationed)
                        : step.get(),
                reply -> REPLY_BYTES + reply.getSerializedSize());
    }

    private static Reply rationed(Reply reply) {
        return reply.hasStreamReply()
                ? reply.toBuilder()
                        .setStreamReply(reply.getStreamReply().toBuilder().setRationed(true))
                        .build()
                : reply;
    }

    /**
     * Readers' copies are the first to give way, and their streams the last.
     *
     * @param clusterCopying whether a push or a rebuild is passing through this server
     */
    public void adjust(Budget.Load load, boolean clusterCopying) {
        streams.adjust(load == Budget.Load.SUFFERING && copies.aboveFloor() ? Budget.Load.BUSY : load);
        copies.adjust(clusterCopying ? Budget.Load.SUFFERING : load);
    }

    public boolean aboveFloor() {
        return streams.aboveFloor() || copies.aboveFloor();
    }
}
