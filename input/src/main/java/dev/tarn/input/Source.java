package dev.tarn.input;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.function.Function;

/** A file and the way to read it. */
record Source<T>(String name, Opener<T> opener) {
    interface Opener<T> {
        ChunkReader<T> open() throws IOException;
    }

    <U> Source<U> map(Function<T, U> convert) {
        return new Source<>(name, () -> opener.open().map(convert));
    }

    /** Libraries report a damaged file with all kinds of exceptions, and without its name. */
    static TarnException unreadable(String name, Exception cause) {
        if (cause instanceof TarnException known) {
            return known;
        }
        String reason = cause instanceof AccessDeniedException ? "permission denied" : cause.getMessage();
        return new TarnException(
                ErrorCode.INVALID,
                name + " can't be read: " + (reason == null ? "it is damaged or cut short" : reason),
                cause);
    }
}
