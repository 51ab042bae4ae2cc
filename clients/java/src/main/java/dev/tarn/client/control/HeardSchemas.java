package dev.tarn.client.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StateUpdate;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.state.StateFollower;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows which schemas some server has heard of. A client that follows a controller can be ahead of all servers. If the controllers then
 * stopped, a write under such a schema would hold up its partition until they were back. One server is enough, since servers pass the state on.
 */
public final class HeardSchemas {
    private static final long ASK_MS = 100;

    private final Loop loop;
    private final StateFollower follower;
    private final Set<String> controllers;
    private final Supplier<List<String>> sources;

    /** From before the changes that only controllers have shown. Null while there are none. */
    private volatile @Nullable ClusterState heard;

    /** Only the loop touches these. */
    private long unheardOffset;

    private long nextAskMs = Long.MIN_VALUE;
    private int asked;

    HeardSchemas(Loop loop, StateFollower follower, Set<String> controllers, Supplier<List<String>> sources) {
        this.loop = loop;
        this.follower = follower;
        this.controllers = controllers;
        this.sources = sources;
    }

    void beforeUpdate(String source, StateUpdate update) {
        if (!controllers.contains(source)) {
            heard = update.getNextOffset() >= unheardOffset ? null : heard;
        } else if (update.getNotableOffset() > follower.state().getNextOffset()) {
            heard = heard == null ? follower.state() : heard;
            unheardOffset = update.getNotableOffset();
        }
    }

    /** The dataset itself, or an earlier state of it if no server has shown its newest schema. Any thread may call. */
    public Dataset of(Dataset dataset) {
        ClusterState state = heard;
        Dataset earlier = state == null
                ? dataset
                : state.getDatasetsOrDefault(dataset.getSpec().getName(), dataset);
        return earlier.getId() == dataset.getId() && earlier.getSchemasCount() < dataset.getSchemasCount()
                ? earlier
                : dataset;
    }

    /** Completes once a server has shown the schema with this id. Any thread may call. */
    public CompletableFuture<Void> await(Dataset dataset, int schemaId, long deadlineMs) {
        CompletableFuture<Void> shown = new CompletableFuture<>();
        check(dataset, schemaId, deadlineMs, shown);
        return shown;
    }

    private void check(Dataset dataset, int schemaId, long deadlineMs, CompletableFuture<Void> shown) {
        if (schemaId <= of(dataset).getSchemasCount()) {
            shown.complete(null);
        } else if (loop.nowMs() >= deadlineMs) {
            shown.completeExceptionally(
                    new TarnException(
                            ErrorCode.UNAVAILABLE,
                            "No server in reach has heard of schema " + schemaId + " of "
                                    + dataset.getSpec().getName()
                                    + ", which the write needs. Nothing was saved. Write again once a server can reach a controller"));
        } else {
            loop.schedule(ASK_MS, () -> {
                askNextServer();
                check(dataset, schemaId, deadlineMs, shown);
            });
        }
    }

    private void askNextServer() {
        List<String> all = sources.get();
        String next = all.get(Math.floorMod(asked, all.size()));
        if (loop.nowMs() >= nextAskMs) {
            nextAskMs = loop.nowMs() + ASK_MS;
            asked++;
            var unused = follower.catchUpFrom(next);
        }
    }
}
