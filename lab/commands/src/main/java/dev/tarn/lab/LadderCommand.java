package dev.tarn.lab;

import static java.util.Objects.requireNonNullElse;

import dev.tarn.bench.peers.Ladder;
import dev.tarn.bench.peers.Shape;
import dev.tarn.bench.peers.Stage;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ladder", description = "Run Tarn or its peers at fixed rates, and show what a key costs. Linux only.")
final class LadderCommand extends Subcommand {
    @Parameters(
            paramLabel = "STEP",
            arity = "1..*",
            description = "Keys a second per server core, such as 400k, 400k:5s, 400k:push or 400k:push:profile."
                    + " Put valkey:, memcached: or bare: first for another store.")
    private List<String> steps = new ArrayList<>();

    @Option(names = "--shape", paramLabel = "NAME", description = "Default: small, which fits four cores.")
    private String name = "small";

    @Option(names = "--servers", paramLabel = "N", description = "Server cores, in place of the shape's.")
    private @Nullable Integer servers;

    @Option(names = "--keys", paramLabel = "N", description = "Stored keys, in place of the shape's.")
    private @Nullable Integer keys;

    @Option(names = "--one-region", description = "Leave out Tarn's other two regions, to fit few cores.")
    private boolean oneRegion;

    @Mixin
    private StageOptions options = new StageOptions();

    @Override
    protected void run() throws IOException, InterruptedException {
        Ladder ladder = checkUsage(() -> new Ladder(steps));
        Shape shape = checkUsage(this::shape);
        if (options.mustMoveFor(List.of(shape))) {
            if (!options.runInNamespace()) {
                markFailed();
            }
            return;
        }
        try (Stage stage = new Stage(shape, options.settings(), this::note)) {
            List<String> trials = ladder.run(stage);
            print(Output.of(Map.of("seed", options.settings().seed(), "trials", trials)), String.join("\n", trials));
        }
    }

    private Shape shape() {
        Shape shape = Shape.named(name);
        return shape.resized(
                requireNonNullElse(servers, shape.servers()), requireNonNullElse(keys, shape.keys()), oneRegion);
    }
}
