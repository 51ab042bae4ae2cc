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

/** Finds valkey-server, which only this benchmark needs. */
public final class ValkeyProgram {
    private static final String NAME = "valkey-server";

    private ValkeyProgram() {}

    public static Path find() throws IOException, InterruptedException {
        Path prefix = LocalCluster.defaultDir().resolveSibling("valkey");
        Path program = onPath(NAME).orElse(prefix.resolve("bin").resolve(NAME));
        if (!Files.isExecutable(program)) {
            install(prefix);
        }
        return program;
    }

    private static void install(Path prefix) throws IOException, InterruptedException {
        Path micromamba = onPath("micromamba")
                .orElseThrow(() -> new TarnException(
                        ErrorCode.NOT_FOUND,
                        "This needs Valkey 9. Put valkey-server or micromamba on the PATH, or use --valkey"));
        Process install = new ProcessBuilder(
                        micromamba.toString(), "create", "-qy", "-p", "" + prefix, "-c", "conda-forge", NAME + "=9")
                .redirectErrorStream(true)
                .start();
        String output = new String(install.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (install.waitFor() != 0) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "micromamba could not install Valkey: " + output);
        }
    }

    private static Optional<Path> onPath(String name) {
        return Splitter.on(File.pathSeparatorChar)
                .splitToStream(System.getenv().getOrDefault("PATH", ""))
                .map(dir -> Path.of(dir, name).toAbsolutePath())
                .filter(Files::isExecutable)
                .findFirst();
    }
}
