package dev.tarn.verify.history;

/** What a write does to a test row. */
public enum Change {
    PUT,
    DELETE,
    SET_X,
    SET_Y;

    public boolean touches(Cell cell) {
        return switch (this) {
            case PUT, DELETE -> true;
            case SET_X -> cell == Cell.X;
            case SET_Y -> cell == Cell.Y;
        };
    }
}
