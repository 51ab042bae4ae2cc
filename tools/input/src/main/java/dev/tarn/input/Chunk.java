package dev.tarn.input;

import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Consecutive rows of a file, in memory but not yet decoded. Any thread may decode them, while the file is read on.
 *
 * @param bytes about how much memory they take
 */
record Chunk<T>(long bytes, Rows<T> rows) {
    interface Rows<T> {
        /** Calls the action for each row in order. The supplier decodes the row, and must be called once, at once. */
        void forEach(BiConsumer<Place, Supplier<T>> action);
    }

    /** Passes on the rows, and adds the row's place to what the decoder or the receiver refuses. */
    void decode(Receiver<T> receiver) {
        rows.forEach((place, row) -> {
            try {
                receiver.accept(row.get(), place);
            } catch (RuntimeException e) {
                throw place.blame(e);
            }
        });
        receiver.pause();
    }
}
