package dev.tarn.push;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** How many rows a job says that it wrote. Nothing else can tell an input that has lost its end from a shorter one. */
public final class ExpectedRows {
    public static final ExpectedRows ANY = new ExpectedRows(-1);

    private final long rows;

    private ExpectedRows(long rows) {
        this.rows = rows;
    }

    public static ExpectedRows exactly(long rows) {
        if (rows < 0) {
            throw new TarnException(ErrorCode.INVALID, "The expected number of rows must be 0 or more, not " + rows);
        }
        return new ExpectedRows(rows);
    }

    /** Throws if the input has another number. */
    public void check(long found) {
        if (rows >= 0 && found != rows) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The push expects " + rows + " rows, but its input has " + found + ". "
                            + (found < rows ? "Is a part missing or cut short?" : "Is it mixed with another run's?"));
        }
    }
}
