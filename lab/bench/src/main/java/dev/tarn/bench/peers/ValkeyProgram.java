package dev.tarn.bench.peers;

import dev.tarn.local.LocalCluster;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds valkey-server, which only this benchmark needs. */
public final class ValkeyProgram {
    private static final String NAME = "valkey-server";

    private ValkeyProgram() {}

    public static Path find() {
        Path prefix = LocalCluster.defaultDir().resolveSibling("valkey");
        Path program = Programs.onPath(NAME).orElse(prefix.resolve("bin").resolve(NAME));
        if (!Files.isExecutable(program)) {
            install(prefix);
        }
        return program;
    }

    private static void install(Path prefix) {
        Path micromamba = Programs.onPath("micromamba")
                .orElseThrow(() -> new TarnException(
                        ErrorCode.NOT_FOUND,
                        "This needs Valkey 9. Put valkey-server or micromamba on the PATH, or use --valkey"));
        Programs.run("" + micromamba, "create", "-qy", "-p", "" + prefix, "-c", "conda-forge", NAME + "=9");
    }
}
