package dev.tarn.input;

import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Consecutive rows of a file, in memory but not yet decoded. Any thread may decode them, while the file is read on. */
interface Chunk<T> {
    /** Calls the action for each row in order. The supplier decodes the row, and must be called once, at once. */
    void forEach(BiConsumer<Place, Supplier<T>> action);

    /** Passes on the rows, and adds the row's place to what the decoder or the receiver refuses. */
    default void decode(Receiver<T> receiver) {
        forEach((place, row) -> {
            try {
                receiver.accept(row.get(), place);
            } catch (RuntimeException e) {
                throw place.blame(e);
            }
        });
        receiver.pause();
    }
}
