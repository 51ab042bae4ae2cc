package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.util.Utf8;

/** Seeded schemas, changes to them, and rows. Many of the changes are ones that a dataset must refuse. */
final class RandomSchemas {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final List<String> PLAIN = List.of("boolean", "int", "long", "float", "double", "string", "bytes");
    private static final List<String> LOGICAL = List.of(
            "{'type':'int','logicalType':'date'}",
            "{'type':'long','logicalType':'timestamp-millis'}",
            "{'type':'long','logicalType':'local-timestamp-micros'}",
            "{'type':'string','logicalType':'uuid'}",
            "{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}");

    private final Random random;
    /** Records that a later field may use again. */
    private final List<String> defined = new ArrayList<>();

    private final List<JsonNode> removed = new ArrayList<>();
    private int names;

    RandomSchemas(Random random) {
        this.random = random;
    }

    String first() {
        ObjectNode row = record(0);
        row.withArray("fields").insertObject(0).put("name", "id").put("type", "long");
        return row.toString();
    }

    /** One to three changes. The result may not even parse. */
    String change(String schema) {
        ObjectNode row = (ObjectNode) Json.parse(schema);
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            List<JsonNode> records = all(row, "fields");
            changeRecord((ArrayNode) (random.nextBoolean() ? row : pick(records)).get("fields"));
            List<JsonNode> enums = all(row, "symbols");
            if (!enums.isEmpty() && random.nextInt(3) == 0) {
                ArrayNode symbols = (ArrayNode) pick(enums).get("symbols");
                if (symbols.size() > 1 && random.nextBoolean()) {
                    symbols.remove(symbols.size() - 1);
                } else {
                    symbols.insert(1, name("S"));
                }
            }
        }
        return row.toString();
    }

    private void changeRecord(ArrayNode fields) {
        int at = random.nextInt(fields.size());
        ObjectNode field = (ObjectNode) fields.get(at);
        switch (field.get("name").asText().equals("id") ? 0 : random.nextInt(9)) {
            case 0, 1 -> fields.add(field(2));
            case 2 -> {
                if (fields.size() > 1) {
                    removed.add(fields.remove(at));
                }
            }
            case 3 -> fields.add(removed.isEmpty() ? field(2) : removed.remove(removed.size() - 1));
            case 4 -> shuffle(fields);
            case 5 -> {
                field.withArray("aliases").add(field.get("name"));
                field.put("name", name("f"));
            }
            case 6 -> {
                if (field.get("type") instanceof ArrayNode branches && !field.has("default")) {
                    shuffle(branches);
                } else if (field.get("type").asText().equals("long")) {
                    field.put("default", random.nextInt(100));
                }
            }
            case 7 -> {
                if (field.get("type") instanceof ArrayNode branches && branches.size() > 2) {
                    branches.remove(branches.size() - 1);
                }
            }
            default -> field.put("type", pick(PLAIN)).remove("default");
        }
    }

    private ObjectNode record(int depth) {
        ObjectNode record = JSON.objectNode().put("type", "record").put("name", name("R"));
        ArrayNode fields = record.putArray("fields");
        IntStream.range(0, (depth == 0 ? 3 : 1) + random.nextInt(3)).forEach(i -> fields.add(field(depth + 1)));
        defined.add(record.get("name").asText());
        return record;
    }

    private ObjectNode field(int depth) {
        ObjectNode field = JSON.objectNode().put("name", name("f"));
        switch (random.nextInt(8)) {
            case 0 -> field.set("type", type(depth));
            case 1 -> field.put("type", "long").put("default", random.nextInt(100));
            case 2 -> field.putArray("type").add("long").add("string").add(type(depth, 7 + random.nextInt(2)));
            case 3 ->
                field.putNull("default")
                        .putArray("type")
                        .add("null")
                        .add(type(depth, 8))
                        .add(type(depth, 8));
            default -> field.putNull("default").putArray("type").add("null").add(type(depth));
        }
        return field;
    }

    private JsonNode type(int depth) {
        return type(depth, random.nextInt(depth > 2 ? 6 : 10));
    }

    private JsonNode type(int depth, int kind) {
        return switch (kind) {
            case 0, 1, 2 -> JSON.textNode(pick(PLAIN));
            case 3 -> Fixtures.json(pick(LOGICAL));
            case 4 -> Fixtures.json("{'type':'enum','name':'" + name("E") + "','symbols':['A','B','C'],'default':'A'}");
            case 5 -> Fixtures.json("{'type':'fixed','name':'" + name("F") + "','size':3}");
            case 6 -> JSON.objectNode().put("type", "map").set("values", type(depth + 1));
            case 7 -> JSON.objectNode().put("type", "array").set("items", type(depth + 1));
            default ->
                !defined.isEmpty() && (depth > 2 || random.nextInt(3) == 0)
                        ? JSON.textNode(pick(defined))
                        : depth > 3 ? JSON.textNode("boolean") : record(depth);
        };
    }

    GenericRecord row(Schema schema) {
        return (GenericRecord) value(schema);
    }

    Object value(Schema type) {
        return switch (Kind.of(type)) {
            case NULL -> null;
            case BOOLEAN -> random.nextBoolean();
            case INT -> random.nextInt();
            case DATE -> random.nextInt(40_000);
            case LONG -> random.nextLong() >> random.nextInt(64);
            case TIME, TIMESTAMP, LOCAL_TIMESTAMP, DURATION -> random.nextLong(1L << 42);
            case FLOAT -> (float) random.nextGaussian();
            case DOUBLE -> random.nextGaussian();
            case STRING -> new Utf8("é,\\\"" + random.nextInt(100));
            case UUID -> new Utf8(new UUID(random.nextLong(), random.nextLong()).toString());
            case BYTES -> ByteBuffer.wrap(bytes(random.nextInt(4)));
            case DECIMAL -> ByteBuffer.wrap(new byte[] {(byte) (1 + random.nextInt(100)), (byte) random.nextInt()});
            case FIXED -> new GenericData.Fixed(type, bytes(type.getFixedSize()));
            case ENUM -> new GenericData.EnumSymbol(type, pick(type.getEnumSymbols()));
            case UNION -> value(pick(type.getTypes()));
            case ARRAY -> {
                List<Object> items = new ArrayList<>();
                IntStream.range(0, random.nextInt(3)).forEach(i -> items.add(value(type.getElementType())));
                yield items;
            }
            case MAP -> {
                Map<Utf8, Object> map = new HashMap<>();
                IntStream.range(0, random.nextInt(3))
                        .forEach(i -> map.put(new Utf8("k" + i), value(type.getValueType())));
                yield map;
            }
            case RECORD -> {
                GenericRecord record = new GenericData.Record(type);
                type.getFields().forEach(field -> record.put(field.pos(), value(field.schema())));
                yield record;
            }
        };
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<JsonNode> all(JsonNode node, String having) {
        List<JsonNode> found = new ArrayList<>(node.has(having) ? List.of(node) : List.of());
        node.forEach(child -> found.addAll(all(child, having)));
        return found;
    }

    private void shuffle(ArrayNode array) {
        List<JsonNode> items = new ArrayList<>();
        array.forEach(items::add);
        Collections.shuffle(items, random);
        array.removeAll().addAll(items);
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private String name(String prefix) {
        return prefix + names++;
    }
}
