package dev.tarn.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.records.Json;
import dev.tarn.security.Caller;
import dev.tarn.security.Right;
import io.netty.channel.socket.SocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The HTTP calls on a dataset as a whole, from the body of a request to the content of its answer. */
record CatalogCalls(Catalog catalog, Caller caller, SocketChannel channel) {
    /** Lets the event loop read what has come after the request. */
    private static final long READ_ON_MS = 20;

    CompletableFuture<Json.Content> define(String dataset, JsonNode json) {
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
        return catalog.define(spec, schemas, this::callerWaits).thenApply(done -> member("dataset", dataset));
    }

    CompletableFuture<Json.Content> delete(String dataset, JsonNode json) {
        caller.require(Right.ADMIN, dataset);
        if (!new JsonObject(json, "confirm").flag("confirm")) {
            throw Inputs.invalid("To delete the dataset and all its data for good, send {\"confirm\": true}");
        }
        return catalog.delete(dataset, this::callerWaits).thenApply(done -> member("deleted", dataset));
    }

    CompletableFuture<Json.Content> cut(String dataset, JsonNode json) {
        caller.require(Right.WRITE, dataset);
        var _ = new JsonObject(json);
        return catalog.cut(dataset).thenApply(cut -> member("cut", cut));
    }

    /**
     * A request names its dataset only by name, and may have been held up while its caller timed out and went on elsewhere.
     * One who still waits has not gone on, so what the name stood for until now is what it meant.
     */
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
