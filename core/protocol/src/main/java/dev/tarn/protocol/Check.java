package dev.tarn.protocol;

import java.util.Locale;

/** A doubt at which a load or an export stops, unless it is {@link Confirmed}. docs/reference/checks.md explains each. */
public enum Check {
    // Input files
    SKIPPED_PART,
    MISSING_SHARD,
    CUT_SHARD,
    NO_MARKER,
    FEWER_PARTS,
    OPEN_LINE,
    SPARE_CELLS,
    SECOND_HEADER,
    DELETE_FLAG,

    // Pushes
    EMPTY,
    KEY_COUNT,
    NO_LABEL,
    MISSING_COLUMN,
    STREAMED_COLUMN,
    REMOVED_COLUMN,
    HIDDEN_WRITES,
    EXPORTED_ADDITIONS,
    LOST_DELETES,
    MISSING_ERASURES,

    // Writes and feeds
    REPEATED_INPUT,
    UNFINISHED_INPUT,
    UNCHECKED_IDS,
    UNFINISHED_BATCH,
    REPEATED_BATCH,
    LOST_BATCHES,
    EARLIER_DATASET,
    RESTORED_MESSAGES,
    MISSED_DELETES,
    COMPACTED_UPDATES,
    TOMBSTONE_TIMES,
    MERGED_TOMBSTONES,
    BAD_RUN,
    UNREADABLE_AVRO,
    EMPTY_ROWS,
    MOVED_KEYS,
    PASSED_GROWTH,
    REGISTRY_RULES,
    UTC_TIMES,

    // Exports
    PARTIAL_EXPORT;

    /** As users spell it. */
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** The option that lifts it, for a message. */
    public String flag() {
        return "--confirm=" + label();
    }

    public String sparkOption() {
        return "the option confirm=" + label();
    }

    /** For a message that commands and Spark share. */
    public String flagOrSparkOption() {
        return flag() + " (in Spark, " + sparkOption() + ")";
    }
}
