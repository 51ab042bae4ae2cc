package dev.tarn.protocol.get;

import java.util.List;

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

    enum Metric {
        DOT,
        COSINE
    }
}
