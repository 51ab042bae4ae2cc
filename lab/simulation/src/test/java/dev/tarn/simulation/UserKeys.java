package dev.tarn.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyHash;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How a simulated user spells the keys that the {@link Oracle} knows by number.
 *
 * @param placed whether a key begins with a member, by which rows are placed
 * @param ids of the first keys. Any other key's id is its number
 */
record UserKeys(boolean placed, List<Integer> ids) {
    static final int PER_MEMBER = 3;
    static final UserKeys PLAIN = new UserKeys(false, List.of());
    static final UserKeys PLACED = new UserKeys(true, List.of());

    /** Pairs of keys that a small base's index can't tell apart. */
    static UserKeys clashing() {
        List<Integer> ids = new ArrayList<>();
        Map<Long, Integer> seen = new HashMap<>();
        for (int id = 1_000; ids.size() < Oracle.KEYS; id++) {
            Integer other = seen.put(KeyHash.of(Integer.toString(id).getBytes(UTF_8)) >>> 28, id);
            if (other != null) {
                ids.addAll(List.of(other, id));
            }
        }
        return new UserKeys(false, ids);
    }

    Object of(int key) {
        return placed ? List.of(key / PER_MEMBER, id(key)) : id(key);
    }

    List<Object> all() {
        return UserReads.ALL.stream().map(this::of).toList();
    }

    byte[] bytes(int key) {
        return ((placed ? key / PER_MEMBER + "," : "") + id(key)).getBytes(UTF_8);
    }

    DatasetSpec.Builder spec() {
        DatasetSpec.Builder spec = DatasetSpec.newBuilder();
        return (placed ? spec.addKeyColumns("member").setPlacingColumns(1) : spec).addKeyColumns("id");
    }

    String schema() {
        return placed
                ? Oracle.SCHEMA.replace("\"fields\": [", "\"fields\": [{\"name\": \"member\", \"type\": \"int\"}, ")
                : Oracle.SCHEMA;
    }

    private int id(int key) {
        return key < ids.size() ? ids.get(key) : key;
    }
}
