package dev.tarn.simulation;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One key's writes, applied one by one to a plain map. It shares no code with the servers. */
final class PlainReplay {
    static final int SCHEMAS = 3;
    private static final String ABSENT = "absent";

    enum Change {
        PUT,
        DELETE,
        SET,
        ADD,
        APPEND
    }

    record Write(int schema, Change change, Map<String, Object> fields, int keepLast) {}

    /** What the key reads as under the newest schema, from each position on. */
    private final NavigableMap<Long, String> shown = new TreeMap<>(Map.of(0L, ABSENT));

    private @Nullable Map<String, Object> row;
    private long expiresAtMs = Long.MAX_VALUE;

    /** Each has other defaults. The first lacks a field. */
    static String schema(int id) {
        return """
                {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"},
                  {"name": "n", "type": "int", "default": %d}, {"name": "x", "type": "double", "default": %d.5},
                  {"name": "text", "type": "string", "default": "t%d"},
                  {"name": "list", "type": {"type": "array", "items": "long"}, "default": [%d]}%s]}""".formatted(
                id, id, id, id, id == 1 ? "" : ", {\"name\": \"late\", \"type\": \"int\", \"default\": " + -id + "}");
    }

    static Map<String, Object> defaults(int id) {
        Map<String, Object> defaults =
                new HashMap<>(Map.of("n", id, "x", id + .5, "text", "t" + id, "list", List.of((long) id)));
        if (id > 1) {
            defaults.put("late", -id);
        }
        return defaults;
    }

    void apply(Write write, long offset, long expiresAtMs) {
        this.expiresAtMs = expiresAtMs;
        Map<String, Object> defaults = defaults(write.schema());
        Map<String, Object> next = row == null || write.change() == Change.PUT ? defaults(write.schema()) : row;
        write.fields().forEach((name, given) -> {
            Object had = next.getOrDefault(name, defaults.get(name));
            next.put(
                    name,
                    switch (write.change()) {
                        case PUT, DELETE, SET -> given;
                        case ADD -> sum(had, given);
                        case APPEND -> {
                            List<Object> all = new ArrayList<>((List<?>) had);
                            all.addAll((List<?>) given);
                            yield all.subList(Math.max(0, all.size() - write.keepLast()), all.size());
                        }
                    });
        });
        become(write.change() == Change.DELETE ? null : next, offset);
    }

    private static Object sum(Object had, Object amount) {
        if (had instanceof Integer whole) {
            return Ints.saturatedCast((long) whole + (int) amount);
        }
        return (double) had + (double) amount;
    }

    void expire(long untilMs, long offset) {
        if (untilMs >= expiresAtMs) {
            expiresAtMs = Long.MAX_VALUE;
            become(null, offset);
        }
    }

    private void become(@Nullable Map<String, Object> next, long offset) {
        row = next;
        Map<String, Object> whole = defaults(SCHEMAS);
        whole.putAll(next == null ? Map.of() : next);
        shown.put(offset + 1, show(next == null ? null : whole));
    }

    static String show(@Nullable Map<String, Object> row) {
        return row == null ? ABSENT : new TreeMap<>(row).toString();
    }

    /** What a replica may answer once it has reached a position. */
    List<String> from(long position) {
        return List.copyOf(shown.tailMap(shown.floorKey(position), true).values());
    }
}
