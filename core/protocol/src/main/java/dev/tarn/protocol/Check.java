package dev.tarn.protocol;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.Locale;

/** A doubt at which a load or an export stops, unless it is {@link Confirmed}. docs/reference/checks.md explains each. */
public enum Check {
    // Input files
    SKIPPED_PART,
    MISSING_SHARD,
    CUT_SHARD,
    NO_MARKER,
    FEWER_PARTS(Scope.VERSION),
    OPEN_LINE(Scope.VERSION),
    SPARE_CELLS,
    SECOND_HEADER,
    DELETE_FLAG,

    // Pushes
    EMPTY(Scope.VERSION),
    EMPTY_PATCH,
    KEY_COUNT(Scope.VERSION),
    NO_COUNT(Scope.VERSION),
    NO_LABEL(Scope.VERSION),
    MISSING_COLUMN(Scope.VERSION),
    NULL_SHARE(Scope.VERSION),
    STREAMED_COLUMN,
    REMOVED_COLUMN,
    HIDDEN_WRITES(Scope.VERSION),
    CLOSE_ADDITIONS(Scope.INCIDENT),
    EXPORTED_ADDITIONS(Scope.VERSION),
    LOST_DELETES(Scope.VERSION),
    MISSING_ERASURES,

    // Writes and feeds
    REPEATED_INPUT(Scope.INCIDENT),
    UNFINISHED_INPUT(Scope.INCIDENT),
    CHANGED_INPUT(Scope.INCIDENT),
    UNFINISHED_BATCH(Scope.INCIDENT),
    REPEATED_BATCH(Scope.INCIDENT),
    LOST_BATCHES(Scope.INCIDENT),
    EARLIER_DATASET(Scope.INCIDENT),
    RESTORED_MESSAGES(Scope.INCIDENT),
    MISSED_DELETES(Scope.INCIDENT),
    COMPACTED_UPDATES,
    BAD_RUN(Scope.INCIDENT),
    UNREADABLE_AVRO(Scope.INCIDENT),
    EMPTY_ROWS,
    MOVED_KEYS,
    FULL_IDENTITY,
    PASSED_GROWTH(Scope.INCIDENT),
    REGISTRY_RULES,
    UTC_TIMES,

    // Exports
    PARTIAL_EXPORT;

    /** How far a confirmation reaches. */
    public enum Scope {
        /** The name says what an input is like, and holds for as long as it is given. */
        STANDING,
        /** The name takes the state that the refusal printed, which no later incident has. */
        INCIDENT,
        /** An incident whose state is the version that is served when the push begins. See {@link Confirmed#over}. */
        VERSION
    }

    private final Scope scope;

    Check() {
        this(Scope.STANDING);
    }

    Check(Scope scope) {
        this.scope = scope;
    }

    public Scope scope() {
        return scope;
    }

    /** A short state for an incident that these facts identify. Each must print alike in every process. */
    public static String tag(Object... facts) {
        return Hashing.murmur3_32_fixed()
                .hashUnencodedChars(Arrays.toString(facts))
                .toString();
    }

    /** As users spell it. */
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** The option that lifts a standing check, for a message. */
    public String flag() {
        checkState(scope == Scope.STANDING, "%s needs a state", this);
        return "--confirm=" + label();
    }

    /** The option that lifts the check for one incident. The state's text has no comma or blank. */
    public String flag(Object state) {
        return "--confirm=" + label() + "@" + state;
    }

    public String sparkOption(Object state) {
        return "the option confirm=" + label() + "@" + state;
    }

    /** For a message that commands and Spark share. */
    public String flagOrSparkOption() {
        return flag() + " (in Spark, the option confirm=" + label() + ")";
    }

    public String flagOrSparkOption(Object state) {
        return flag(state) + " (in Spark, " + sparkOption(state) + ")";
    }
}
