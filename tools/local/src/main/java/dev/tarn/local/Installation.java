package dev.tarn.local;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where the running Tarn is installed: a checkout's build/ folder, or an unpacked archive. */
public final class Installation {
    private Installation() {}

    public static Path home() {
        return Path.of(System.getProperty("tarn.home", "build")).toAbsolutePath();
    }

    /** The script that runs Tarn without building it. */
    public static Path launcher() {
        Path launcher = home().resolve("tarn");
        if (!Files.isExecutable(launcher)) {
            throw new TarnException(ErrorCode.NOT_FOUND, launcher + " is missing. Run ./tarn once to build it");
        }
        return launcher;
    }
}
