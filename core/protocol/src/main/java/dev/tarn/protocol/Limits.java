package dev.tarn.protocol;

/** Input past these is refused with {@link ErrorCode#TOO_LARGE}. */
public final class Limits {
    public static final int KEY_BYTES = 4096;
    public static final int VALUE_BYTES = 16 << 20;
    public static final int KEYS_PER_REQUEST = 10_000;
    /** The values of one batch-get, or the writes of one request, together. */
    public static final int REQUEST_BYTES = 64 << 20;

    public static final int WRITE_ID_BYTES = 256;
    /** For how long, on the log's clock, a write's id keeps a repeat from counting. */
    public static final long ID_WINDOW_MS = 600_000;

    /** How much more of a stream than that window a cut keeps, at least. */
    public static final long ID_MARGIN_MS = 120_000;

    /** The most items that an append may keep in a list. */
    public static final int KEEP_LAST = 100_000;

    /** The records that one server goes through for one batch-get's projections or scores. */
    public static final int EXAMINED_BYTES = 1 << 30;

    /** Of one dataset. Each has a base on every replica. */
    public static final int KEPT_VERSIONS = 32;
    /** Over one full push, and too recent to be merged. */
    public static final int PATCHES = 256;
    /** Of a dataset's partitions. Each doubles how often its stream is read from the log. */
    public static final int DOUBLINGS = 6;

    public static final int GROUP_MEMBERS = 16;
    public static final int LABEL_BYTES = 128;
    /** How long a cut can be kept valid. The stream is not trimmed past it meanwhile. */
    public static final int PIN_DAYS = 365;

    public static final int PARTITIONS = 16_384;
    /** Of a partition in one region. A read can choose among 64, which is all of them in three regions. */
    public static final int REPLICAS = 21;

    // Every node and client holds the control state, and these bound it.
    public static final int DATASETS = 4096;
    public static final int ALL_PARTITIONS = 4 * PARTITIONS;
    public static final int ALL_SCHEMA_BYTES = 32 << 20;
    public static final int SPEC_BYTES = 4096;

    public static final int NESTING_DEPTH = 64;
    public static final int TOKEN_CHARS = 256 << 10;

    /** That one consumer of changes follows. Its token has up to about 100 bytes for each. */
    public static final int PARTITIONS_PER_PART = 1024;

    public static final int CHANGE_WAIT_MS = 30_000;
    /** One log record: the largest key and value, with room for framing. */
    public static final int LOG_RECORD_BYTES = VALUE_BYTES + (64 << 10);

    /** A client holds writes back while more than this is on its way to their partition: four of the log's batches. */
    public static final int UNSAVED_PARTITION_BYTES = 16 << 20;

    /**
     * Set to {@code true} in the environment of servers and controllers, it lifts the budgets for bulk copies. A region's
     * rebuild then took 18 s, not 39. It is off since reads' p99 rose from 1.1 to 8.3 ms meanwhile, so turn it on only to
     * compare. See journal/rebuilds.md.
     */
    public static final String UNLIMITED_BUDGETS = "TARN_UNLIMITED_BUDGETS";

    /**
     * If this variable is "true", controllers place every dataset in slices, as release 0.5.0 did. It is off since a dead server
     * then puts half as much load again on two others, so turn it on only to compare. See journal/scattered-placement.md.
     */
    public static final String ONLY_SLICES = "TARN_ONLY_SLICES";

    private Limits() {}

    public static void checkKey(byte[] key) {
        checkKeyLength(key.length);
    }

    public static void checkKeyLength(int length) {
        check("A key's size in bytes", length, KEY_BYTES);
    }

    public static void checkValue(byte[] value) {
        check("A value's size in bytes", value.length, VALUE_BYTES);
    }

    public static void check(String what, long actual, long limit) {
        if (actual > limit) {
            throw new TarnException(ErrorCode.TOO_LARGE, what + " is " + actual + "; the limit is " + limit);
        }
    }
}
