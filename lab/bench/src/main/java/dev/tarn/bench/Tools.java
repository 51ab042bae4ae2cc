package dev.tarn.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.security.Authority;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Optional;

/** Runs the programs that benchmarks and faults need. */
public final class Tools {
    private Tools() {}

    /** Returns what the command printed. */
    public static String run(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException(output);
            }
            return output;
        } catch (IOException e) {
            throw new TarnException(ErrorCode.UNAVAILABLE, String.join(" ", command) + " failed: " + e.getMessage(), e);
        }
    }

    /** Empty if the program is missing or fails. */
    public static Optional<String> tryRun(String... command) {
        try {
            return Optional.of(run(command));
        } catch (TarnException e) {
            return Optional.empty();
        }
    }

    public static void issueCertificates(ClusterConfig config) throws IOException {
        try {
            new Authority(config).init();
        } catch (GeneralSecurityException e) {
            throw new IOException("Can't make the certificates", e);
        }
    }
}
