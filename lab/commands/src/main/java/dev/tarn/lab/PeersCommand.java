package dev.tarn.lab;

import dev.tarn.bench.peers.Peers;
import dev.tarn.bench.peers.Shape;
import dev.tarn.bench.peers.Stage;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "peers", description = "Compare Tarn with tuned Valkey, in keys a second per server core. Linux only.")
final class PeersCommand extends Subcommand {
    @Option(names = "--shape", paramLabel = "NAME", split = ",", description = "Default: all that fit the machine.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--quick", description = "Come down from too high a rate, and stop at the first that holds.")
    private boolean quick;

    @Option(names = "--memcached", description = "Measure memcached too. It must be on the PATH.")
    private boolean memcached;

    @Mixin
    private StageOptions options = new StageOptions();

    @Override
    protected void run() throws IOException, InterruptedException {
        List<Shape> shapes = names.isEmpty()
                ? Shape.ALL
                : checkUsage(() -> names.stream().map(Shape::named).toList());
        if (options.mustMoveFor(shapes)) {
            if (!options.runInNamespace()) {
                markFailed();
            }
            return;
        }
        List<Peers.Result> results = new ArrayList<>();
        for (Shape shape : shapes) {
            if (shape.fitsThisMachine()) {
                try (Stage stage = new Stage(shape, options.settings(), this::note)) {
                    results.addAll(Peers.compare(stage, quick, memcached));
                }
            } else {
                note("Skipping " + shape.name() + ": this machine has too few cores for it");
            }
        }
        print(
                Output.of(Map.of("seed", options.settings().seed(), "shapes", results)),
                results.stream().map(Peers.Result::line).collect(Collectors.joining("\n", Peers.Result.HEADING, "")));
    }
}
