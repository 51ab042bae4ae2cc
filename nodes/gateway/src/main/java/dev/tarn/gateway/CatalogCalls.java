package dev.tarn.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.gateway.Catalog.Snapshot;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import dev.tarn.security.Caller;
import dev.tarn.security.Right;
import io.netty.channel.socket.SocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The HTTP calls on a dataset as a whole, from the body of a request to the content of its answer. */
record CatalogCalls(Catalog catalog, Caller caller, SocketChannel channel) {
    /** Lets the event loop read what has come after the request. */
    private static final long READ_ON_MS = 20;
    /** Up to here another change is concurrent with a request, or came just before it and wasn't yet known here. */
    private static final long LATE_MS = 3000;

    CompletableFuture<Json.Content> define(String dataset, JsonNode json, Snapshot arrival) {
        caller.require(Right.ADMIN, dataset);
        JsonObject body = new JsonObject(json, "key", "bytes", "schema", "partitions", "order_by", "place_by");
        List<String> key = body.has("key") ? body.texts("key") : List.of();
        if (body.flag("bytes") != key.isEmpty()) {
            throw Inputs.invalid("Give either \"key\" with its columns, or \"bytes\": true");
        }
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setName(dataset)
                .addAllKeyColumns(key)
                .setPlacingColumns(body.has("place_by") ? KeyPlacement.columns(key, body.texts("place_by")) : 0)
                .setPartitions(body.has("partitions") ? body.count("partitions") : 0)
                .setOrderBy(body.has("order_by") ? body.text("order_by") : "")
                .build();
        List<String> schemas = body.has("schema") ? List.of(body.get("schema").toString()) : List.of();
        return catalog.define(spec, schemas, () -> stillMeant(dataset, arrival, CatalogCalls::definition))
                .thenApply(done -> member("dataset", dataset));
    }

    CompletableFuture<Json.Content> delete(String dataset, JsonNode json, Snapshot arrival) {
        caller.require(Right.ADMIN, dataset);
        if (!new JsonObject(json, "confirm").flag("confirm")) {
            throw Inputs.invalid("To delete the dataset and all its data for good, send {\"confirm\": true}");
        }
        return catalog.delete(dataset, () -> stillMeant(dataset, arrival, Dataset::getId))
                .thenApply(done -> member("deleted", dataset));
    }

    CompletableFuture<Json.Content> cut(String dataset, JsonNode json) {
        caller.require(Right.WRITE, dataset);
        var _ = new JsonObject(json);
        return catalog.cut(dataset).thenApply(cut -> member("cut", cut));
    }

    private static List<?> definition(Dataset dataset) {
        return List.of(dataset.getId(), dataset.getSchemasCount(), dataset.getUnshownSchemasList());
    }

    /**
     * A request names its dataset only by name, and may have been held up while its caller timed out and went on elsewhere.
     * A delay on the way here shows only in the caller's closing. One in this gateway can be measured, which is needed as a
     * dead machine closes nothing.
     *
     * @param target what the request would undo, if that has changed
     */
    private CompletableFuture<?> stillMeant(String dataset, Snapshot arrival, Function<Dataset, ?> target) {
        return callerWaits().thenRun(() -> {
            Snapshot now = catalog.snapshot();
            long waitedMs = now.atMs() - arrival.atMs();
            if (waitedMs > LATE_MS && !target.apply(now.get(dataset)).equals(target.apply(arrival.get(dataset)))) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "This request may have waited " + waitedMs / 1000 + " s at the gateway, and dataset " + dataset
                                + " has changed meanwhile. If it is still wanted, send it again in a few seconds");
            }
        });
    }

    private CompletableFuture<?> callerWaits() {
        CompletableFuture<Void> waits = new CompletableFuture<>();
        // In two steps: after a pause the first may be due before the loop has looked at its sockets again.
        afterReading(() -> afterReading(() -> {
            if (channel.isActive() && !channel.isInputShutdown()) {
                waits.complete(null);
            } else {
                waits.completeExceptionally(Inputs.invalid(
                        "The caller has closed its end of the connection. Keep it open until the answer comes"));
            }
        }));
        return waits;
    }

    private void afterReading(Runnable task) {
        channel.eventLoop().schedule(task, READ_ON_MS, TimeUnit.MILLISECONDS);
    }

    private static Json.Content member(String name, String text) {
        return out -> {
            out.writeStartObject();
            out.writeStringField(name, text);
            out.writeEndObject();
        };
    }
}
