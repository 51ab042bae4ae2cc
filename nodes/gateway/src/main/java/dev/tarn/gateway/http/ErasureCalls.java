package dev.tarn.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.Session;
import dev.tarn.gateway.datasets.Management;
import dev.tarn.records.Json;
import dev.tarn.security.Caller;
import dev.tarn.security.Right;
import dev.tarn.status.ErasureRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The HTTP calls that erase keys, and tell whether their bytes are gone. */
record ErasureCalls(Management catalog, Caller caller) {
    CompletableFuture<Json.Content> erase(String dataset, JsonNode json) {
        caller.require(Right.ADMIN, dataset);
        JsonObject body = new JsonObject(json, "keys", "prefixes", "session");
        List<JsonNode> keys = body.has("keys") ? body.array("keys") : List.of();
        List<JsonNode> prefixes = body.has("prefixes") ? body.array("prefixes") : List.of();
        Session session = HttpCalls.session(body);
        return catalog.erasures(dataset)
                .erase(
                        codec -> Stream.concat(
                                        HttpCalls.each("keys", keys, codec.keys()::fromJson).stream(),
                                        HttpCalls.each(
                                                "prefixes",
                                                prefixes,
                                                prefix -> codec.prefixes().fromJson(prefix))
                                                .stream())
                                .toList(),
                        session)
                .thenApply(number -> out -> out.writeTree(ErasureRows.saved(number, session)));
    }

    CompletableFuture<Json.Content> status(String dataset, long number) {
        caller.require(Right.ADMIN, dataset);
        return catalog.erasures(dataset)
                .status(number)
                .thenApply(status -> out -> out.writeTree(ErasureRows.status(number, status)));
    }
}
