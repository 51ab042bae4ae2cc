package dev.tarn.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import dev.tarn.client.VersionAdmin;
import dev.tarn.gateway.datasets.Management;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.protocol.control.States;
import dev.tarn.records.Json;
import dev.tarn.security.Caller;
import dev.tarn.security.Right;
import dev.tarn.status.DatasetRows;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The HTTP calls that list datasets and versions, and choose what is served. */
record VersionCalls(Management catalog, Caller caller) {
    /** Those that the caller may read. */
    CompletableFuture<Json.Content> datasets() {
        return catalog.currentState().thenApply(state -> {
            ObjectNode answer = object();
            ArrayNode rows = answer.putArray("datasets");
            new TreeMap<>(state.getDatasetsMap()).forEach((name, dataset) -> {
                if (caller.may(Right.READ, name)) {
                    rows.add(DatasetRows.summary(dataset));
                }
            });
            return content(answer);
        });
    }

    /** Whoever may activate needs the version to name. */
    CompletableFuture<Json.Content> versions(String name) {
        caller.require(caller.may(Right.WRITE, name) ? Right.WRITE : Right.READ, name);
        return catalog.currentState().thenApply(state -> {
            Dataset dataset = States.requireDataset(state, name, 0);
            ObjectNode answer =
                    object().put("version", States.currentVersion(dataset).getNumber());
            answer.set("versions", DatasetRows.versions(dataset));
            return content(answer.set("pushes", DatasetRows.pushes(dataset)));
        });
    }

    CompletableFuture<Json.Content> activate(String dataset, JsonNode json) {
        caller.require(Right.WRITE, dataset);
        JsonObject body = new JsonObject(json, "push", "label", "canary", "if_version");
        return admin(dataset, body)
                .activate(body.textOrNull("push"), body.textOrNull("label"), body.textOrNull("canary"))
                .thenApply(VersionCalls::version);
    }

    CompletableFuture<Json.Content> abort(String dataset, JsonNode json) {
        caller.require(Right.WRITE, dataset);
        JsonObject body = new JsonObject(json, "push", "if_version");
        return admin(dataset, body)
                .checking(member -> caller.require(Right.WRITE, member))
                .abort(body.textOrNull("push"), AbortReasons.OVER_HTTP)
                .thenApply(push -> content(object().put("aborted", push)));
    }

    CompletableFuture<Json.Content> rollBack(String dataset, JsonNode json) {
        caller.require(Right.ADMIN, dataset);
        JsonObject body = new JsonObject(json, "to", "if_version");
        Long to = body.has("to") ? Long.valueOf(body.count("to")) : null;
        return (to != null || body.has("if_version")
                        ? admin(dataset, body).rollBack(to)
                        : catalog.versions(dataset).rollBackOnce())
                .thenApply(VersionCalls::version);
    }

    CompletableFuture<Json.Content> grow(String dataset, JsonNode json) {
        caller.require(Right.ADMIN, dataset);
        int partitions = Ints.saturatedCast(new JsonObject(json, "partitions").count("partitions"));
        return catalog.versions(dataset)
                .grow(partitions)
                .thenApply(_ -> content(object().put("partitions", partitions)));
    }

    static Json.Content version(long number) {
        return content(object().put("version", number));
    }

    private VersionAdmin admin(String dataset, JsonObject body) {
        VersionAdmin admin = catalog.versions(dataset);
        return body.has("if_version") ? admin.ifVersion(body.count("if_version")) : admin;
    }

    private static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    private static Json.Content content(JsonNode answer) {
        return out -> out.writeTree(answer);
    }
}
