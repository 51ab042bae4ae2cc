package dev.tarn.bench.peers;

import com.google.common.base.Splitter;
import dev.tarn.local.LocalCluster;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Finds and runs the other programs that benchmarks need. */
public final class Programs {
    private Programs() {}

    public static Optional<Path> onPath(String name) {
        return Splitter.on(File.pathSeparatorChar)
                .splitToStream(System.getenv().getOrDefault("PATH", ""))
                .map(dir -> Path.of(dir, name).toAbsolutePath())
                .filter(Files::isExecutable)
                .findFirst();
    }

    /** Installs conda-forge's package in the user's folder for Tarn, unless the program is there. Returns the program. */
    public static Path fromCondaForge(String program, String version, String folder) {
        Path prefix = LocalCluster.defaultDir().resolveSibling(folder);
        Path installed = prefix.resolve("bin").resolve(program);
        if (!Files.isExecutable(installed)) {
            Path micromamba = onPath("micromamba")
                    .orElseThrow(() -> new TarnException(
                            ErrorCode.NOT_FOUND,
                            "This needs " + program + " " + version + ". Put it or micromamba on the PATH"));
            run("" + micromamba, "create", "-qy", "-p", "" + prefix, "-c", "conda-forge", program + "=" + version);
        }
        return installed;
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
