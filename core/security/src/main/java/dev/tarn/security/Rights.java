package dev.tarn.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The datasets on which a user has each right: names, or starts of names followed by a star.
 *
 * @param erase missing from a file that doesn't use it
 */
public record Rights(
        List<String> read,
        List<String> write,
        List<String> admin,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> erase) {
    /** As a dataset's name, it stands for the whole cluster, since only the pattern of the same text matches it. */
    public static final String EVERYTHING = "*";

    public static final Rights ALL = new Rights(List.of(), List.of(), List.of(EVERYTHING), List.of());

    private static final Pattern PATTERN = Pattern.compile("[A-Za-z0-9_.-]+\\*?|\\*");

    public static Rights checked(List<String> read, List<String> write, List<String> admin, List<String> erase) {
        Stream.of(read, write, admin, erase).flatMap(List::stream).forEach(pattern -> {
            if (!PATTERN.matcher(pattern).matches()) {
                throw new TarnException(
                        ErrorCode.INVALID, "\"" + pattern + "\" is neither a dataset's name nor a pattern like ads.*");
            }
        });
        return new Rights(read, write, admin, erase);
    }

    boolean allow(Right right, String dataset) {
        return matches(admin, dataset)
                || (right == Right.READ && matches(read, dataset))
                || (right == Right.WRITE && matches(write, dataset))
                || (right == Right.ERASE && matches(erase, dataset));
    }

    private static boolean matches(List<String> patterns, String dataset) {
        for (String pattern : patterns) {
            if (pattern.endsWith("*")
                    ? dataset.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : pattern.equals(dataset)) {
                return true;
            }
        }
        return false;
    }
}
