package dev.tarn.local;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where the running Tarn is installed: a checkout's build/ folder, or an unpacked archive. */
public final class Installation {
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    private Installation() {}

    /** Runs a command out of the terminal's reach. Linux also shares the cores between such sessions, and only then within each. */
    public static String detacher() {
        return Files.isExecutable(SETSID) ? SETSID.toString() : "nohup";
    }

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
