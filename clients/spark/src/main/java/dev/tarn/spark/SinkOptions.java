package dev.tarn.spark;

import com.google.common.base.Splitter;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.write.WriteRules;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The options of a streaming write. A misspelt one is refused, since an amount might then replace a total. */
record SinkOptions(CaseInsensitiveStringMap given) {
    /** Those that say what a row means. */
    private static final List<String> OF_ROWS = List.of(
            "merge",
            "replace",
            "delete",
            "deleteIf",
            "add",
            "append",
            "keepLast",
            "at",
            "id",
            "label",
            WriteOptions.NULL_ITEMS,
            "confirm");

    private static final List<String> KNOWN = Stream.concat(
                    Stream.of("cluster", "user", "region", "dataset", "checkpointLocation", "queryName"),
                    OF_ROWS.stream())
            .toList();

    SinkOptions {
        for (String option : given.keySet()) {
            if (KNOWN.stream().noneMatch(option::equalsIgnoreCase)) {
                throw new IllegalArgumentException("This write takes the options " + KNOWN + ", not " + option);
            }
        }
    }

    /** What a {@link StoredBatch} keeps. */
    Map<String, String> ofRows() {
        return OF_ROWS.stream().filter(given::containsKey).collect(Collectors.toMap(option -> option, given::get));
    }

    Target target() {
        return Target.of(given);
    }

    String checkpoint() {
        return Target.require(given, "checkpointLocation");
    }

    WriteRules rules() {
        return WriteRules.of(
                        flag("merge"),
                        flag("replace"),
                        flag("delete"),
                        columns("add"),
                        columns("append"),
                        given.getInt("keepLast", 0),
                        given.get("at"),
                        given.get("id"),
                        given.get("deleteIf"))
                .withLabel(given.get("label"))
                .with(confirmed());
    }

    boolean nullItems() {
        return flag(WriteOptions.NULL_ITEMS);
    }

    Confirmed confirmed() {
        return WriteOptions.confirmed(given);
    }

    private boolean flag(String option) {
        return given.getBoolean(option, false);
    }

    private List<String> columns(String option) {
        return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(given.getOrDefault(option, ""));
    }
}
