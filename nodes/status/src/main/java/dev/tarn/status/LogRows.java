package dev.tarn.status;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.proto.LogVitals;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Supervision;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** What the log's supervisor finds, and what it does about it. */
record LogRows(Supervision supervision) {
    private static final int NEARLY_FULL_SHARE = 20;

    /** A deposed leader of the quorum may still answer. */
    static LogRows of(Collection<NodeReport> reports) {
        return new LogRows(reports.stream()
                .map(NodeReport::getSupervision)
                .max(Comparator.comparingInt(Supervision::getEpoch))
                .orElse(Supervision.getDefaultInstance()));
    }

    static boolean isNearlyFull(LogVitals vitals) {
        return vitals.getShortOfSegments() || vitals.getFreeBytes() < vitals.getTotalBytes() / NEARLY_FULL_SHARE;
    }

    List<ObjectNode> links() {
        return new TreeMap<>(supervision.getBadLinksMap())
                .entrySet().stream()
                        .map(link -> JsonNodeFactory.instance
                                .objectNode()
                                .put("link", link.getKey())
                                .put("state", link.getValue())
                                .put("hub", supervision.getHub()))
                        .toList();
    }

    /** Empty unless the node is slow. */
    String cause(String node) {
        return supervision.getBenchedOrDefault(node, supervision.getSlowOrDefault(node, ""));
    }
}
