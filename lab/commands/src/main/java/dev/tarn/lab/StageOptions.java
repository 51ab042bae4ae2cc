package dev.tarn.lab;

import dev.tarn.bench.peers.Stage;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that the benchmarks against other stores share. */
final class StageOptions {
    @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "The stores listen on ports from P to P+499. Default: any free ones.")
    private int port;

    @Option(
            names = "--valkey",
            paramLabel = "FILE",
            description = "valkey-server. Default: the one on the PATH, else conda-forge's, fetched by micromamba.")
    private @Nullable Path valkey;

    Stage.Settings settings() {
        return new Stage.Settings(seed, port, valkey);
    }
}
