package dev.tarn.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Booleans;
import dev.tarn.client.Write;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.records.DatasetCodec;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** One write, as HTTP gives it. */
final class JsonWrites {
    private JsonWrites() {}

    static Write parse(JsonNode json, DatasetCodec codec) {
        JsonObject write = new JsonObject(
                json, "key", "value", "set", "delete", "add", "append", "keep_last", "at", "id", "label");
        byte[] key = codec.keys().fromJson(write.get("key"));
        boolean merges = write.has("add") || write.has("append");
        if (Booleans.countTrue(
                        write.has("value"),
                        write.has("set"),
                        write.flag("delete"),
                        write.has("add"),
                        write.has("append"))
                != 1) {
            throw Inputs.invalid(
                    "A write needs exactly one of \"value\", \"set\", \"add\", \"append\" and \"delete\": true");
        }
        if (write.has("keep_last") && !write.has("append")) {
            throw Inputs.invalid("\"keep_last\" goes with \"append\"");
        }
        if (write.has("at") && !merges && !write.flag("delete")) {
            throw Inputs.invalid("\"at\" goes with \"add\", \"append\" or \"delete\"; a row has its own time");
        }
        Write change = change(write, key, codec);
        Write timed = merges && write.has("at") ? change.at(eventTime(write.text("at"))) : change;
        Write labelled = write.has("label") ? timed.withLabel(write.text("label")) : timed;
        return write.has("id") ? labelled.withId(write.text("id")) : labelled;
    }

    private static Write change(JsonObject write, byte[] key, DatasetCodec codec) {
        if (write.has("value")) {
            return Write.put(key, codec.values().putFromJson(write.get("value")));
        } else if (write.has("set")) {
            return Write.set(key, codec.updates().fromJson(write.get("set")));
        } else if (write.has("add")) {
            return Write.add(key, codec.updates().amounts(write.get("add")));
        } else if (write.has("append")) {
            return Write.append(key, codec.updates().items(write.get("append")), write.count("keep_last"));
        }
        return write.has("at") ? Write.delete(key, codec.orderColumn().of(write.get("at"))) : Write.delete(key);
    }

    private static Instant eventTime(String text) {
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            throw Inputs.invalid("\"at\" must be an ISO-8601 time with an offset, not " + Inputs.quote(text));
        }
    }
}
