package dev.tarn.spark;

import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The options of a write. A misspelt one is refused, since it might have held a push back. */
record WriteOptions(CaseInsensitiveStringMap given) {
    static final String PUSH = "push";

    private static final String COMPRESS = "compress";
    private static final String DETERMINISTIC = "deterministic";
    private static final List<String> TO_BEGIN = List.of("cluster", "user", "region", "dataset", "asOf");
    private static final List<String> ALWAYS = List.of(COMPRESS, DETERMINISTIC, "hold", "confirm");

    WriteOptions {
        boolean begun = given.containsKey(PUSH);
        List<String> allowed = begun ? List.of(PUSH) : TO_BEGIN;
        for (String option : given.keySet()) {
            if (allowed.stream().noneMatch(option::equalsIgnoreCase) && !ALWAYS.contains(option)) {
                throw new IllegalArgumentException(
                        "This write takes the options " + allowed + " and " + ALWAYS + ", not " + option);
            }
        }
    }

    /** The push that the job has begun, or else a new one. */
    TarnPush push() {
        if (given.containsKey(PUSH)) {
            return TarnPush.claim(require(PUSH));
        }
        AsOf asOf = given.containsKey("asOf") ? AsOf.parse(require("asOf")) : AsOf.DEFAULT;
        return new TarnPush(require("cluster"), given.get("user"), given.get("region"), require("dataset"), asOf);
    }

    boolean compress() {
        return given.getBoolean(COMPRESS, false);
    }

    boolean deterministic() {
        return given.getBoolean(DETERMINISTIC, false);
    }

    private String require(String option) {
        String value = given.get(option);
        if (value == null) {
            throw new IllegalArgumentException("The tarn format needs the option " + option);
        }
        return value;
    }

    PushJob.Option[] toSeal() {
        return Arrays.stream(PushJob.Option.values())
                .filter(option -> given.getBoolean(option.name(), false))
                .toArray(PushJob.Option[]::new);
    }
}
