package dev.tarn.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Booleans;
import dev.tarn.client.Scores;
import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The calls under /v1/datasets/NAME, from the body of a request to the body of its answer. */
final class HttpCalls {
    private final Datasets datasets;
    private final String dataset;

    HttpCalls(Datasets datasets, String dataset) {
        this.datasets = datasets;
        this.dataset = dataset;
    }

    CompletableFuture<GetDocument> get(JsonNode json) {
        JsonObject body = new JsonObject(json, "keys", "fields", "session");
        List<JsonNode> keys = body.array("keys");
        List<String> fields = body.has("fields") ? body.texts("fields") : null;
        return GetDocument.read(datasets, dataset, codec -> each("keys", keys, codec::fromJson), fields, session(body));
    }

    CompletableFuture<Json.Content> score(JsonNode json) {
        JsonObject body = new JsonObject(json, "keys", "field", "query", "metric", "top_k", "session");
        List<JsonNode> keys = body.array("keys");
        View view =
                Inputs.score(body.text("field"), body.has("metric") ? body.text("metric") : "dot", body.get("query"));
        Integer topK = body.has("top_k") ? body.count("top_k") : null;
        Session session = session(body);
        return datasets.read(dataset, codec -> each("keys", keys, codec::fromJson), view, session)
                .thenApply(result -> out -> {
                    GetDocument.start(result, session, out);
                    if (topK == null) {
                        out.writeObjectField("scores", Scores.of(result).values());
                    } else {
                        writeTop(Scores.of(result).top(topK), keys, out);
                    }
                    out.writeEndObject();
                });
    }

    CompletableFuture<Json.Content> write(JsonNode json) {
        JsonObject body = new JsonObject(json, "writes", "session");
        List<JsonNode> writes = body.array("writes");
        int count = writes.size();
        Session session = session(body);
        return datasets.write(dataset, codec -> each("writes", writes, write -> toWrite(write, codec)), session)
                .thenApply(saved -> out -> {
                    out.writeStartObject();
                    out.writeNumberField("saved", count);
                    out.writeStringField("session", session.token());
                    out.writeEndObject();
                });
    }

    private static void writeTop(List<Scores.Ranked> top, List<JsonNode> keys, JsonGenerator out) throws IOException {
        out.writeArrayFieldStart("top");
        for (Scores.Ranked ranked : top) {
            out.writeStartObject();
            out.writeObjectField("key", keys.get(ranked.index()));
            out.writeNumberField("index", ranked.index());
            out.writeNumberField("score", ranked.score());
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    private static Write toWrite(JsonNode json, DatasetCodec codec) {
        JsonObject write = new JsonObject(json, "key", "value", "set", "delete");
        byte[] key = codec.keys().fromJson(write.get("key"));
        if (Booleans.countTrue(write.has("value"), write.has("set"), write.flag("delete")) != 1) {
            throw Inputs.invalid("A write needs exactly one of \"value\", \"set\" and \"delete\": true");
        }
        if (write.has("value")) {
            return Write.put(key, codec.values().fromJson(write.get("value")));
        }
        return write.has("set") ? Write.set(key, codec.updates().fromJson(write.get("set"))) : Write.delete(key);
    }

    private static Session session(JsonObject body) {
        if (!body.has("session")) {
            return Session.implicit();
        }
        return body.text("session").isEmpty() ? new Session() : Session.fromToken(body.text("session"));
    }

    /** Converts an array's items, and says which one failed. */
    private static <T> List<T> each(String array, List<JsonNode> items, Function<JsonNode, T> convert) {
        List<T> converted = new ArrayList<>(items.size());
        try {
            items.forEach(item -> converted.add(convert.apply(item)));
        } catch (TarnException e) {
            throw new TarnException(e.code(), array + "[" + converted.size() + "]: " + e.getMessage(), e);
        }
        return converted;
    }
}
