package dev.tarn.input;

/** Takes rows on one thread. What it refuses as INVALID or TOO_LARGE is reported with the row's place. */
public interface Receiver<T> {
    void accept(T row, Place place);

    /** The rows at hand are through, and the next may be long in coming. */
    default void pause() {}

    /** Asked between chunks of rows. */
    default boolean wantsMore() {
        return true;
    }
}
