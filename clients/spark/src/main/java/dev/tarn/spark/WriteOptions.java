package dev.tarn.spark;

import dev.tarn.protocol.Confirmed;
import dev.tarn.push.AsOf;
import dev.tarn.push.Compression;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/** The options of a write. A misspelt one is refused, since it might have held a push back. */
record WriteOptions(CaseInsensitiveStringMap given) {
    static final String PUSH = "push";
    static final String NULL_ITEMS = "nullItems";

    private static final String RUN = "run";
    private static final String DELETE_IF = "deleteIf";
    private static final String CANARY = "canary";
    private static final String COMPRESS = "compress";
    private static final String DETERMINISTIC = "deterministic";
    private static final String EXPECT_ROWS = "expectRows";
    private static final List<String> TO_BEGIN =
            List.of("cluster", "user", "region", "dataset", "asOf", "patch", "label", RUN);
    private static final List<String> ALWAYS =
            List.of(COMPRESS, DETERMINISTIC, CANARY, EXPECT_ROWS, NULL_ITEMS, DELETE_IF, "hold", "confirm");

    WriteOptions {
        boolean begun = given.containsKey(PUSH);
        List<String> allowed = begun ? List.of(PUSH) : TO_BEGIN;
        for (String option : given.keySet()) {
            if (Stream.concat(allowed.stream(), ALWAYS.stream()).noneMatch(option::equalsIgnoreCase)) {
                throw new IllegalArgumentException(
                        "This write takes the options " + allowed + " and " + ALWAYS + ", not " + option);
            }
        }
        if ("".equals(given.get(RUN))) {
            throw new IllegalArgumentException("The option run can't be empty");
        }
        if (given.containsKey(CANARY) && given.getBoolean("hold", false)) {
            throw new IllegalArgumentException("Give hold or canary, not both");
        }
    }

    /** The push that the job has begun, or else a new one. */
    TarnPush push() {
        return given.containsKey(PUSH) ? TarnPush.claim(given.get(PUSH)) : begin();
    }

    TarnPush begin() {
        return new TarnPush(
                Target.of(given),
                asOf().confirming(toSeal().confirmed()),
                new PushOptions(given.getBoolean("patch", false), given.getOrDefault("label", ""), run()));
    }

    private AsOf asOf() {
        return given.containsKey("asOf")
                ? AsOf.parse(given.get("asOf"), Target.require(given, "dataset"))
                : AsOf.DEFAULT;
    }

    /** Empty for none. */
    String run() {
        return given.getOrDefault(RUN, "");
    }

    @Nullable
    String deleteIf() {
        return given.get(DELETE_IF);
    }

    Compression compression() {
        return Compression.of(given.containsKey(COMPRESS) ? given.getBoolean(COMPRESS, false) : null);
    }

    /**
     * Lets a push outlast a shuffle that is computed again, which saves running the job anew; that wasn't measured. It is off
     * since rows that vary would then be lost unseen. Turn it on for a job whose rows never vary. See journal/spark-shuffle.md.
     */
    boolean deterministic() {
        return given.getBoolean(DETERMINISTIC, false);
    }

    boolean nullItems() {
        return given.getBoolean(NULL_ITEMS, false);
    }

    OptionalLong expectRows() {
        return given.containsKey(EXPECT_ROWS) ? OptionalLong.of(given.getLong(EXPECT_ROWS, 0)) : OptionalLong.empty();
    }

    /** The region that is to serve the push on trial. */
    @Nullable
    String canary() {
        return given.get(CANARY);
    }

    PushJob.Option toSeal() {
        return new PushJob.Option(given.getBoolean("hold", false) || canary() != null, confirmed(given));
    }

    static Confirmed confirmed(CaseInsensitiveStringMap given) {
        return Confirmed.parse(given.getOrDefault("confirm", "false"));
    }
}
