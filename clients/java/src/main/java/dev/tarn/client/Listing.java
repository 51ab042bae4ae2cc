package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import org.jspecify.annotations.Nullable;

/** Which of a prefix's rows to return, and in what order. Start from {@link #ALL}. */
public final class Listing {
    /** Every row, in the order of the keys. */
    public static final Listing ALL = new Listing(null, View.Rows.ALL);

    private final @Nullable String order;
    private final int limit;

    private Listing(@Nullable String order, int limit) {
        this.order = order;
        this.limit = limit;
    }

    /** By a field or a key column, lowest first. With a minus before the name, as in {@code "-score"}, the highest comes first. */
    public Listing orderBy(String column) {
        return new Listing(column, limit);
    }

    /** Only the first so many rows. The server sends no others. */
    public Listing limit(int rows) {
        if (rows < 0) {
            throw new TarnException(ErrorCode.INVALID, "A list's limit can't be negative: " + rows);
        }
        return new Listing(order, rows);
    }

    /** The view that returns this of each row, or with null its value. */
    @Internal
    public View.Rows of(@Nullable View each) {
        return View.Rows.of(each, order, limit);
    }
}
