package dev.tarn.gateway.datasets;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.ChangedRow;
import dev.tarn.client.Changes;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.records.Json;
import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;

/** An answer with changes, as HTTP sends it and the command line prints it. */
public record ChangesDocument(Changes changes, boolean quotesLongs) implements Json.Content {
    @Override
    public void writeTo(JsonGenerator json) throws IOException {
        writeTo(json, _ -> true);
    }

    /** Asks {@code fits} before each row, by its index. A row that doesn't fit is sent as too large. */
    public void writeTo(JsonGenerator json, IntPredicate fits) throws IOException {
        json.writeStartObject();
        json.writeBooleanField("reset", changes.reset());
        json.writeArrayFieldStart("rows");
        List<ChangedRow> rows = changes.rows();
        for (int i = 0; i < rows.size(); i++) {
            write(rows.get(i), !fits.test(i) || rows.get(i).isTooLarge(), json);
        }
        json.writeEndArray();
        json.writeStringField("next", changes.next());
        json.writeBooleanField("more", changes.more());
        json.writeNumberField("version", changes.version());
        json.writeNumberField("lag_ms", changes.lagMs());
        json.writeEndObject();
    }

    private void write(ChangedRow row, boolean tooLarge, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeStringField("id", row.id());
        JsonNode key = row.key();
        if (key != null) {
            json.writeFieldName("key");
            if (key.isArray()) {
                GetDocument.writeKey(key, quotesLongs, json);
            } else if (key.isObject()) {
                json.writeStartObject();
                json.writeStringField("base64", key.get("base64").asText());
                json.writeEndObject();
            } else {
                json.writeString(key.asText());
            }
        }
        // A consumer that doesn't expect such a row drops it, which is better than keeping an old value.
        if (tooLarge) {
            json.writeStringField("error", ErrorCode.TOO_LARGE.name());
        }
        byte[] value = tooLarge ? null : row.valueBytes();
        json.writeFieldName("value");
        if (value == null) {
            json.writeNull();
        } else {
            row.codecOf(value).writeJson(value, quotesLongs ? new GetDocument.QuotedLongs(json) : json);
        }
        json.writeEndObject();
    }
}
