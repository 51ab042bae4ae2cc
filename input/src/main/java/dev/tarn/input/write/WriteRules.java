package dev.tarn.input.write;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How rows become streamed writes. Names are those of the rows' columns.
 *
 * @param add columns of amounts to add
 * @param append columns of items to append, to lists that keep their {@code keepLast}
 * @param at the event time of those
 * @param id by which a repeat is known
 * @param deleteIf a boolean that makes the row a delete
 */
public record WriteRules(
        Mode mode,
        List<String> add,
        List<String> append,
        int keepLast,
        @Nullable String at,
        @Nullable String id,
        @Nullable String deleteIf) {
    public static final WriteRules WHOLE_ROWS = new WriteRules(Mode.WHOLE, List.of(), List.of(), 0, null, null, null);

    /** What a row's other columns do. */
    public enum Mode {
        /** They are the whole value, and must all be there. */
        WHOLE,
        /** They are set, and those that the row lacks keep their values. */
        MERGE,
        /** They are the whole value, and those that the row lacks take their defaults, or null. */
        REPLACE,
        /** Nothing, but for the order column: the key is deleted. */
        DELETE
    }

    /** Whether every column is a field of the value, so that a typed input's new ones can join the schema. */
    public boolean hasOnlyFields() {
        return mode != Mode.DELETE && add.isEmpty() && append.isEmpty() && id == null && deleteIf == null;
    }
}
