package dev.tarn.client;

import com.google.common.base.Suppliers;
import dev.tarn.proto.ChangePage;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleFunction;
import java.util.function.Supplier;

/**
 * One answer of {@link TarnClient#changes}. A consumer drops its saved token and then all its rows if {@link #reset} is set, applies the {@link #rows} by their ids,
 * and then keeps {@link #next}. It then has exactly the dataset's rows, as of {@link #lagMs} ago.
 */
public final class Changes {
    private final Dataset dataset;
    private final boolean reset;
    private final Supplier<List<ChangedRow>> rows;
    private final String next;
    private final boolean more;
    private final long lagMs;
    private final long sizeBytes;
    private final DoubleFunction<Optional<String>> smaller;

    @Internal
    public Changes(
            Dataset dataset,
            boolean reset,
            List<ChangePage.Row> sent,
            long sizeBytes,
            String next,
            boolean more,
            long lagMs,
            DoubleFunction<Optional<String>> smaller) {
        this.smaller = smaller;
        this.dataset = dataset;
        this.reset = reset;
        this.next = next;
        this.more = more;
        this.lagMs = lagMs;
        this.sizeBytes = sizeBytes;
        // The ids take a digest each, which is for the caller's thread.
        rows = Suppliers.memoize(
                () -> sent.stream().map(row -> new ChangedRow(dataset, row)).toList());
    }

    /** Any row may have changed, so a snapshot begins with this answer. */
    public boolean reset() {
        return reset;
    }

    /** Apply them in order. A row may be one that the consumer has already, or the removal of one that it never had. */
    public List<ChangedRow> rows() {
        return rows.get();
    }

    /** A URL-safe token for {@link ChangeOptions#after}, in any process or region. It may be used more than once. */
    public String next() {
        return next;
    }

    /** Whether further rows may be ready. */
    public boolean more() {
        return more;
    }

    /** The version that the rows were read from. */
    public long version() {
        return States.currentVersion(dataset).getNumber();
    }

    /** As a read's, for all that the consumer has once it has applied this. It is unknown while there is {@link #more}. */
    public long lagMs() {
        return lagMs;
    }

    /**
     * A token that asks again for less, in place of this answer. Empty if there is no smaller answer.
     *
     * @param share of the rows that fitted, from 0 to 1
     */
    @Internal
    public Optional<String> smaller(double share) {
        return smaller.apply(share);
    }

    /** About what the rows take in memory. */
    @Internal
    public long sizeBytes() {
        return sizeBytes;
    }
}
