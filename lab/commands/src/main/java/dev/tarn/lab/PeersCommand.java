package dev.tarn.lab;

import dev.tarn.bench.peers.Peers;
import dev.tarn.bench.peers.Shape;
import dev.tarn.bench.peers.ValkeyProgram;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "peers", description = "Compare Tarn with tuned Valkey, in keys a second per server core. Linux only.")
final class PeersCommand extends Subcommand {
    @Option(names = "--shape", paramLabel = "NAME", split = ",", description = "Default: all that fit the machine.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(
            names = "--valkey",
            paramLabel = "FILE",
            description = "valkey-server. Default: the one on the PATH, else conda-forge's, fetched by micromamba.")
    private @Nullable Path valkey;

    @Option(
            names = "--at",
            paramLabel = "RATE",
            split = ",",
            description = "Run Tarn alone at these rates, in keys a second per server core, as for a profile.")
    private List<Long> rates = new ArrayList<>();

    @Override
    protected void run() throws IOException, InterruptedException {
        List<Shape> shapes = names.isEmpty()
                ? Shape.ALL
                : checkUsage(() -> names.stream().map(Shape::named).toList());
        if (!rates.isEmpty()) {
            List<String> trials = new ArrayList<>();
            for (Shape shape : shapes) {
                trials.addAll(Peers.runAt(shape, seed, rates, this::note));
            }
            print(Output.of(Map.of("seed", seed, "trials", trials)), String.join("\n", trials));
            return;
        }
        Path server = valkey == null ? ValkeyProgram.find() : valkey.toAbsolutePath();
        List<Peers.Result> results = new ArrayList<>();
        for (Shape shape : shapes) {
            if (Peers.fitsThisMachine(shape)) {
                results.addAll(Peers.compare(shape, seed, server, this::note));
            } else {
                note("Skipping " + shape.name() + ": this machine has too few cores for it");
            }
        }
        print(
                Output.of(Map.of("seed", seed, "shapes", results)),
                results.stream().map(Peers.Result::line).collect(Collectors.joining("\n", Peers.Result.HEADING, "")));
    }
}
