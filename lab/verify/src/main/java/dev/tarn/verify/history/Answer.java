package dev.tarn.verify.history;

/**
 * What a key read as. Each cell holds a stamp: the id of a write, the negated id of a push, or {@link #EMPTY}. An
 * absent key has only empty cells.
 */
public record Answer(long key, long whole, long x, long y) {
    public static final long EMPTY = 0;
    /** Stands for a row whose bytes are not what its stamps say. Nothing writes it. */
    public static final long GARBLED = Long.MAX_VALUE;

    public static Answer all(long key, long stamp) {
        return new Answer(key, stamp, stamp, stamp);
    }

    /** Whether some cell holds what a write left there. */
    public boolean showsWrite() {
        return whole > 0 || x > 0 || y > 0;
    }

    public long stamp(Cell cell) {
        return switch (cell) {
            case WHOLE -> whole;
            case X -> x;
            case Y -> y;
        };
    }
}
