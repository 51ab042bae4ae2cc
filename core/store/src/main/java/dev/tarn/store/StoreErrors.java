package dev.tarn.store;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Path;

/** The exceptions that the stores throw. */
final class StoreErrors {
    private StoreErrors() {}

    static TarnException corrupt(String message) {
        return new TarnException(ErrorCode.CORRUPT, message);
    }

    static TarnException damaged(Path file) {
        return corrupt(file + " is damaged");
    }

    static TarnException unavailable(String message) {
        return new TarnException(ErrorCode.UNAVAILABLE, message);
    }

    static TarnException closed(Path store) {
        return unavailable(store + " is closed");
    }

    static TarnException io(String action, Path path, IOException cause) {
        return new TarnException(ErrorCode.UNAVAILABLE, "Can't " + action + " " + path + ": " + cause, cause);
    }
}
