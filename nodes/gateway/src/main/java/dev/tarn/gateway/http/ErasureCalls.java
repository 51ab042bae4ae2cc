package dev.tarn.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.ErasureAdmin;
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
        caller.require(Right.ERASE, dataset);
        JsonObject body = new JsonObject(json, "keys", "prefixes", "session");
        List<JsonNode> keys = body.has("keys") ? body.array("keys") : List.of();
        List<JsonNode> prefixes = body.has("prefixes") ? body.array("prefixes") : List.of();
        Session session = HttpCalls.session(body);
        ErasureAdmin erasures = catalog.erasures(dataset);
        return withSameKey(erasures, !keys.isEmpty(), !prefixes.isEmpty())
                .thenCompose(others -> erasures.erase(
                                codec -> Stream.concat(
                                                HttpCalls.each("keys", keys, codec.keys()::fromJson).stream(),
                                                HttpCalls.each(
                                                        "prefixes",
                                                        prefixes,
                                                        prefix ->
                                                                codec.prefixes().fromJson(prefix))
                                                        .stream())
                                        .toList(),
                                session)
                        .thenApply(number -> out -> out.writeTree(ErasureRows.saved(number, session, others))));
    }

    /** A service's erasure is never refused for these, since nobody is there to choose, and the keys would stay everywhere. */
    private CompletableFuture<List<String>> withSameKey(ErasureAdmin erasures, boolean keys, boolean prefixes) {
        CompletableFuture<List<String>> none = CompletableFuture.completedFuture(List.of());
        return (keys ? erasures.datasetsWithSameKey(false) : none)
                .thenCombine(
                        prefixes ? erasures.datasetsWithSameKey(true) : none,
                        (ofKeys, ofPrefixes) -> Stream.concat(ofKeys.stream(), ofPrefixes.stream())
                                .filter(other -> caller.may(Right.READ, other))
                                .distinct()
                                .toList());
    }

    CompletableFuture<Json.Content> status(String dataset, long number) {
        caller.require(Right.ERASE, dataset);
        return catalog.erasures(dataset)
                .status(number)
                .thenApply(status -> out -> out.writeTree(ErasureRows.status(number, status)));
    }
}
