package dev.tarn.lab;

import dev.tarn.bench.peers.Shape;
import dev.tarn.bench.peers.Stage;
import dev.tarn.bench.peers.ValkeyProgram;
import dev.tarn.bench.peers.Wire;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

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

    /** A shape with a link runs the command again in a network namespace, with this. */
    @Option(names = "--inside", hidden = true)
    private boolean inside;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    boolean mustMoveFor(List<Shape> shapes) {
        return !inside && shapes.stream().anyMatch(Shape::needsOwnNetwork);
    }

    /** Returns whether the command succeeded there. */
    boolean runInNamespace() throws IOException, InterruptedException {
        List<String> arguments =
                new ArrayList<>(command.root().commandLine().getParseResult().originalArgs());
        arguments.add("--inside");
        if (valkey == null) {
            // Nothing can be fetched from inside.
            arguments.add("--valkey=" + ValkeyProgram.find());
        }
        return Wire.runInNamespace(arguments) == 0;
    }

    Stage.Settings settings() {
        return new Stage.Settings(seed, port, valkey);
    }
}
