package dev.tarn.push.write;

import com.google.common.primitives.Booleans;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.io.Serializable;
import java.util.Arrays;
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
 * @param label that of every write, and not a column
 * @param assumesUtc whether an event time may lack its zone
 */
public record WriteRules(
        Mode mode,
        List<String> add,
        List<String> append,
        int keepLast,
        @Nullable String at,
        @Nullable String id,
        @Nullable String deleteIf,
        @Nullable String label,
        boolean assumesUtc)
        implements Serializable {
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

    public WriteRules(
            Mode mode,
            List<String> add,
            List<String> append,
            int keepLast,
            @Nullable String at,
            @Nullable String id,
            @Nullable String deleteIf) {
        this(mode, add, append, keepLast, at, id, deleteIf, null, false);
    }

    public WriteRules withLabel(@Nullable String label) {
        require(label == null || !label.isEmpty(), "A label can't be empty");
        require(label == null || id == null, "--label doesn't go with --id. Send such writes through a client or HTTP");
        return new WriteRules(mode, add, append, keepLast, at, id, deleteIf, label, assumesUtc);
    }

    public WriteRules with(Confirmed confirmed) {
        return new WriteRules(mode, add, append, keepLast, at, id, deleteIf, label, confirmed.has(Check.UTC_TIMES));
    }

    /** From a user's options. Throws if they contradict each other. */
    public static WriteRules of(
            boolean merge,
            boolean replace,
            boolean delete,
            List<String> add,
            List<String> append,
            int keepLast,
            @Nullable String at,
            @Nullable String id,
            @Nullable String deleteIf) {
        boolean merges = !add.isEmpty() || !append.isEmpty();
        require(
                Booleans.countTrue(merge || merges, replace, delete) <= 1,
                "Give only one of --replace, --delete, and --merge with its --add and --append");
        require(
                append.isEmpty() ? keepLast == 0 : keepLast >= 1 && keepLast <= Limits.KEEP_LAST,
                "--append goes with --keep-last, from 1 to " + Limits.KEEP_LAST);
        require(at == null || merges, "--at goes with --add or --append");
        Mode mode = merge || merges ? Mode.MERGE : replace ? Mode.REPLACE : delete ? Mode.DELETE : Mode.WHOLE;
        return new WriteRules(mode, add, append, keepLast, at, id, deleteIf);
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new TarnException(ErrorCode.INVALID, rule);
        }
    }

    /** For a feed's fingerprint of its input, so it must stay the same in later releases. */
    public String text() {
        return Arrays.asList(mode, add, append, keepLast, at, id, deleteIf, label)
                .toString();
    }

    /** Whether rows add or append, and so must not be written twice. */
    public boolean merges() {
        return !add.isEmpty() || !append.isEmpty();
    }

    /** Whether every column is a field of the value, so that a typed input's new ones can join the schema. */
    public boolean hasOnlyFields() {
        return mode != Mode.DELETE && !merges() && id == null && deleteIf == null;
    }
}
