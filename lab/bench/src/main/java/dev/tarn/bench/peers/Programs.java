package dev.tarn.bench.peers;

import com.google.common.base.Splitter;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Finds and runs the other programs that benchmarks need. */
final class Programs {
    private Programs() {}

    static Optional<Path> onPath(String name) {
        return Splitter.on(File.pathSeparatorChar)
                .splitToStream(System.getenv().getOrDefault("PATH", ""))
                .map(dir -> Path.of(dir, name).toAbsolutePath())
                .filter(Files::isExecutable)
                .findFirst();
    }

    /** Waits for the command. If it fails, the error has its output. */
    static void run(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new TarnException(ErrorCode.UNAVAILABLE, command[0] + " failed: " + output);
            }
        } catch (IOException e) {
            throw new TarnException(ErrorCode.NOT_FOUND, "This needs " + command[0] + " on the PATH", e);
        }
    }
}
