package dev.tarn.input.write;

/** How rows become streamed writes. */
public record WriteRules(Mode mode) {
    public static final WriteRules WHOLE_ROWS = new WriteRules(Mode.WHOLE);

    /** What becomes of the columns that a row lacks. */
    public enum Mode {
        /** The row is refused. */
        WHOLE,
        /** They keep their values. */
        MERGE,
        /** They take their defaults, or null. */
        REPLACE
    }
}
