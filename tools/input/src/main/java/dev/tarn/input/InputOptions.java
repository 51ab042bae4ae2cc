package dev.tarn.input;

import dev.tarn.protocol.Confirmed;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * What the user has said about the input, where the files themselves leave doubt.
 *
 * @param quotes null to read standard quotes, and refuse those that seem to have swallowed rows
 * @param nulls the cells of CSV that stand for null, besides the empty one; null if the user has named none
 * @param nullItems whether a list of floats that is new to the dataset may hold nulls
 */
public record InputOptions(
        @Nullable Quotes quotes,
        @Nullable List<String> nulls,
        boolean nullItems,
        Confirmed confirmed,
        Warnings warnings) {
    public InputOptions(@Nullable Quotes quotes, @Nullable List<String> nulls, Warnings warnings) {
        this(quotes, nulls, false, Confirmed.NONE, warnings);
    }

    /** Nothing is said, and warnings are logged. */
    public static InputOptions defaults() {
        return new InputOptions(null, null, new Warnings(LoggerFactory.getLogger(InputOptions.class)::warn));
    }

    /** What a double quote means in CSV. */
    public enum Quotes {
        /** It encloses a cell, and is doubled within one. */
        STANDARD,
        /** It is text like any other. */
        NONE
    }
}
