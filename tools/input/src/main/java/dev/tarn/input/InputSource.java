package dev.tarn.input;

import com.google.common.base.Throwables;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.Objects;
import java.util.function.Function;

/** A file and the way to read it. */
record InputSource<T>(String name, Opener<T> opener) {
    interface Opener<T> {
        ChunkReader<T> open() throws IOException;
    }

    <U> InputSource<U> map(Function<T, U> convert) {
        return new InputSource<>(name, () -> opener.open().map(convert));
    }

    /** Libraries report a damaged file with all kinds of exceptions, and without its name. */
    static TarnException unreadable(String name, Throwable failure) {
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof TarnException known) {
                return known;
            }
        }
        return new TarnException(ErrorCode.INVALID, name + " can't be read: " + reason(failure), failure);
    }

    private static String reason(Throwable failure) {
        if (failure instanceof AccessDeniedException) {
            return "permission denied";
        }
        String outer = Objects.requireNonNullElse(failure.getMessage(), "it is damaged or cut short");
        String inner = Throwables.getRootCause(failure).getMessage();
        return inner == null || outer.contains(inner) ? outer : outer + ": " + inner;
    }
}
