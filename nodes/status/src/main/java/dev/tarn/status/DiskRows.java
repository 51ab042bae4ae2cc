package dev.tarn.status;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.proto.DiskHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a log node waits for, and those of its copies that are or were in trouble. */
public final class DiskRows {
    private static final int ROWS_OF_A_KIND = 10;

    private DiskRows() {}

    public static List<ObjectNode> of(String node, DiskHealth disk) {
        List<ObjectNode> rows = new ArrayList<>();
        add(rows, node, "waiting", disk.getWaiting().isEmpty() ? Map.of() : Map.of("", disk.getWaiting()));
        add(rows, node, "refusing", disk.getRefusingMap());
        add(rows, node, "holding", disk.getHoldingMap());
        add(rows, node, "damaged", disk.getDamagedMap());
        add(rows, node, "repaired", disk.getRepairedMap());
        return rows;
    }

    private static void add(List<ObjectNode> rows, String node, String state, Map<String, String> causes) {
        new TreeMap<>(causes)
                .entrySet().stream()
                        .limit(ROWS_OF_A_KIND)
                        .forEach(cause -> rows.add(JsonNodeFactory.instance
                                .objectNode()
                                .put("node", node)
                                .put("state", state)
                                .put("copy", cause.getKey())
                                .put("cause", cause.getValue())));
    }
}
