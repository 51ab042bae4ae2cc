package dev.tarn.store.file;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Path;

/** The exceptions that the stores throw. */
public final class StoreErrors {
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

    public static TarnException io(String action, Path path, IOException cause) {
        return new TarnException(ErrorCode.UNAVAILABLE, "Can't " + action + " " + path + ": " + cause, cause);
    }
}
