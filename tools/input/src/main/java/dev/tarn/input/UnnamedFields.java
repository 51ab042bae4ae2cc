package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.records.Names;
import dev.tarn.records.Types;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** The fields of a type, at any depth, that no JSON has named so far. Once all are, it costs nothing. Thread-safe. */
final class UnnamedFields {
    private final Schema type;
    /** Those that are unnamed, or have such fields of their own. */
    private final Map<String, UnnamedFields> open = new ConcurrentHashMap<>();

    private volatile boolean named;
    private volatile boolean hadObject;

    UnnamedFields(Schema type) {
        this.type = type;
        Schema inner = Types.nonNull(type);
        while (isContainer(inner)) {
            inner = Types.nonNull(items(inner));
        }
        if (inner.getType() == Schema.Type.RECORD) {
            inner.getFields().forEach(field -> open.put(field.name(), new UnnamedFields(field.schema())));
        }
    }

    void note(JsonNode value) {
        note(type, value);
    }

    private void note(Schema declared, JsonNode value) {
        if (open.isEmpty()) {
            return;
        }
        Schema schema = Types.nonNull(declared);
        if (isContainer(schema)) {
            value.forEach(item -> note(items(schema), item));
        } else if (value.isObject()) {
            hadObject = true;
            value.properties().forEach(member -> noteMember(schema, member.getKey(), member.getValue()));
        }
    }

    private void noteMember(Schema record, String name, JsonNode value) {
        Schema.Field field = Names.find(record, name);
        UnnamedFields within = field == null ? null : open.get(field.name());
        if (field != null && within != null) {
            within.named = true;
            within.note(value);
            if (within.open.isEmpty()) {
                open.remove(field.name());
            }
        }
    }

    boolean hadObject() {
        return hadObject;
    }

    /** With dots. A record that was only ever null lacks nothing. */
    Stream<String> paths() {
        return open.entrySet().stream()
                .filter(_ -> hadObject)
                .flatMap(field -> field.getValue().named
                        ? field.getValue().paths().map(path -> field.getKey() + "." + path)
                        : Stream.of(field.getKey()));
    }

    /** The fields of those records. */
    Stream<String> withinNulls() {
        if (!hadObject) {
            return named ? open.keySet().stream() : Stream.empty();
        }
        return open.entrySet().stream()
                .flatMap(field -> field.getValue().withinNulls().map(path -> field.getKey() + "." + path));
    }

    private static boolean isContainer(Schema schema) {
        return schema.getType() == Schema.Type.ARRAY || schema.getType() == Schema.Type.MAP;
    }

    private static Schema items(Schema container) {
        return container.getType() == Schema.Type.ARRAY ? container.getElementType() : container.getValueType();
    }
}
