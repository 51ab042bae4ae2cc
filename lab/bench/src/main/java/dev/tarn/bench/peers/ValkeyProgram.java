package dev.tarn.bench.peers;

import java.nio.file.Path;

/** Finds valkey-server, which only this benchmark needs. */
public final class ValkeyProgram {
    private static final String NAME = "valkey-server";

    private ValkeyProgram() {}

    public static Path find() {
        return Programs.onPath(NAME).orElseGet(() -> Programs.fromCondaForge(NAME, "9", "valkey"));
    }
}
