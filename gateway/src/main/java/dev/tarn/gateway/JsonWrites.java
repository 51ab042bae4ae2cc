package dev.tarn.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Booleans;
import dev.tarn.client.Write;
import dev.tarn.records.DatasetCodec;

/** One write, as HTTP gives it. */
final class JsonWrites {
    private JsonWrites() {}

    static Write parse(JsonNode json, DatasetCodec codec) {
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
}
