package dev.tarn.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.GroupAdmin;
import dev.tarn.gateway.datasets.Management;
import dev.tarn.records.Json;
import dev.tarn.security.Caller;
import dev.tarn.security.Right;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The HTTP calls on a group. Each names the version that its caller saw, so that a request which was held up undoes nothing newer. */
record GroupCalls(Management catalog, Caller caller) {
    private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(1);

    CompletableFuture<Json.Content> activate(String group, JsonNode json) {
        JsonObject body = new JsonObject(json, "label", "canary", "if_version");
        String label = body.textOrNull("label");
        String canary = body.textOrNull("canary");
        long seen = body.count("if_version");
        return change(group, Right.WRITE, admin -> admin.activate(label, canary, seen, LOAD_TIMEOUT));
    }

    CompletableFuture<Json.Content> rollBack(String group, JsonNode json) {
        JsonObject body = new JsonObject(json, "to", "if_version");
        Long to = body.has("to") ? Long.valueOf(body.count("to")) : null;
        long seen = body.count("if_version");
        return change(group, Right.ADMIN, admin -> admin.rollBack(to, seen));
    }

    private CompletableFuture<Json.Content> change(
            String group, Right right, Function<GroupAdmin, CompletableFuture<Long>> change) {
        GroupAdmin admin = catalog.group(group).checking(member -> caller.require(right, member));
        return change.apply(admin).thenApply(VersionCalls::version);
    }
}
