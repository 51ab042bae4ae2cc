package dev.tarn.embedded;

import java.util.List;

/**
 * Follows what an {@link EmbeddedReader} holds, as for an index or a cache built on it. Calls come one at a time, on a
 * thread of their own, and may block: the reader goes on meanwhile, and nothing piles up in memory. A call that throws is
 * made again a second later. What the reader answers from its own copy is never older than what a listener was told.
 */
public interface ChangeListener {
    /**
     * Any row may have changed, since the reader now answers from this version, or keys were erased. A patch is told as changes where that is possible. It is also the first call. Rows from
     * {@link EmbeddedReader#scan}, followed by the changes after this call, make a whole copy.
     */
    void onSwap(long version);

    /**
     * These keys were written or patched or have expired, and now read as given. A key that is written often may skip values or repeat one, and its
     * last value always comes. A {@linkplain Row row that is too large} comes alone. If its refusal fails the call, other keys go on while that call is repeated.
     */
    void onChanges(List<Row> rows);
}
