package dev.tarn.cli.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Bytes;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Row;
import java.util.Arrays;
import java.util.List;

/** Rows as the lines that a push takes. */
final class JsonLinesOutput {
    private JsonLinesOutput() {}

    /** The key's columns and the value's fields, as one object. */
    static byte[] line(DatasetCodec codec, byte[] key, byte[] value, byte[] end) {
        ObjectNode head = head(codec, key, value);
        byte[] first = Json.write(json -> json.writeTree(head));
        byte[] rest = codec.isBytes() ? new byte[0] : codec.values().reader().toJson(value);
        if (rest.length <= "{}".length()) {
            return Bytes.concat(first, end);
        }
        rest[0] = ',';
        return Bytes.concat(Arrays.copyOf(first, first.length - 1), rest, end);
    }

    private static ObjectNode head(DatasetCodec codec, byte[] key, byte[] value) {
        ObjectNode head = JsonNodeFactory.instance.objectNode();
        JsonNode parts = codec.keys().toJson(key);
        if (codec.isBytes()) {
            head.set(Row.KEY, parts);
            return head.put(Row.VALUE, value);
        }
        List<String> columns = codec.schemas().keyColumns();
        for (int i = 0; i < columns.size(); i++) {
            head.set(columns.get(i), columns.size() == 1 ? parts : parts.get(i));
        }
        return head;
    }
}
