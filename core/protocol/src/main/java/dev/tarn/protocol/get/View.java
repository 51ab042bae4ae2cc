package dev.tarn.protocol.get;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of each record, or a figure computed from it, that the server returns in place of the record. */
public sealed interface View {
    /**
     * Each value is its schema id and the named fields alone, in that schema's order.
     *
     * @param hiddenToo whether an erased key, or a row that lacks a required field, is described in place of being absent
     */
    record Fields(List<String> names, boolean hiddenToo) implements View {
        public Fields(List<String> names) {
            this(names, false);
        }
    }

    /** Each value is a big-endian float, or empty when the record's vector is null. */
    record Score(String field, Metric metric, float[] query) implements View {}

    /**
     * The request's one key is a prefix, and its answer has the rows that begin with it. See {@link RowsCodec}.
     *
     * @param each what to return of each row, or null for its value. With a limit, scores order the rows, highest first
     * @param orderBy a field or a key column. Null for the order of the keys, which also breaks ties
     */
    record Rows(@Nullable View each, @Nullable String orderBy, boolean descending, int limit) implements View {
        public static final int ALL = -1;

        public Rows {
            if (limit < ALL || each instanceof Rows || (each instanceof Score && orderBy != null)) {
                throw new TarnException(
                        ErrorCode.INVALID, "A list takes a limit from 0 up, and scores take no other order");
            }
        }

        /** From a column's name, with a minus before it for the highest first. */
        public static Rows of(@Nullable View each, @Nullable String order, int limit) {
            boolean descending = order != null && order.startsWith("-");
            return new Rows(each, order != null && descending ? order.substring(1) : order, descending, limit);
        }

        /** Whether a server puts the rows in order. Otherwise it sends them all as it finds them, and the client sorts them. */
        public boolean isRanked() {
            return orderBy != null || limit != ALL;
        }
    }

    /** What is returned of each row under a view, or null for whole values. */
    static @Nullable View ofEachRow(@Nullable View view) {
        return view instanceof Rows rows ? rows.each() : view;
    }

    enum Metric {
        DOT,
        COSINE
    }
}
