package dev.tarn.verify.history;

/** A field of a test row. Each holds the stamp of whatever wrote it last. */
public enum Cell {
    /** Written only with the whole row. */
    WHOLE,
    X,
    Y
}
