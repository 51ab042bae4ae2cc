package dev.tarn.store.file;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The exceptions that the stores throw. */
public final class StoreErrors {
    /** Java tells EIO, and a file system's own wrong checksums, only by the C library's words. */
    private static final List<String> BAD_SECTOR =
            List.of("Input/output error", "I/O error", "Bad message", "Structure needs cleaning");

    private StoreErrors() {}

    public static TarnException corrupt(String message) {
        return new TarnException(ErrorCode.CORRUPT, message);
    }

    public static TarnException damaged(Path file) {
        return corrupt(file + " is damaged");
    }

    public static TarnException unavailable(String message) {
        return new TarnException(ErrorCode.UNAVAILABLE, message);
    }

    public static TarnException closed(Path store) {
        return unavailable(store + " is closed");
    }

    /** Bytes that the disk can't give back are damage. The kernel has already tried again, and only a new copy mends them. */
    public static TarnException unread(Path file, IOException cause) {
        return BAD_SECTOR.contains(String.valueOf(cause.getMessage()))
                ? new TarnException(ErrorCode.CORRUPT, "The disk can't read " + file + ": " + cause, cause)
                : io("read", file, cause);
    }

    public static TarnException io(String action, Path path, IOException cause) {
        return new TarnException(ErrorCode.UNAVAILABLE, "Can't " + action + " " + path + ": " + cause, cause);
    }
}
