package dev.tarn.cli.push;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cut",
        description = "Print the stream's position now, for a push whose input has every write before it.")
public final class CutCommand extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Option(
            names = "--valid-for",
            paramLabel = "AGE",
            description = "Let no checkpoint outdate the cut for this long, or until it is pushed. Default: 7d.")
    Duration validFor = Cut.VALID_FOR;

    @Override
    protected void run() {
        try (TarnClient client = connect()) {
            String text = await(Cut.take(client, name, validFor)).text();
            print(Output.object().put("cut", text), text);
            note(
                    "A push as of this cut replaces all earlier streamed writes and patches, so its job's input must have every one of them."
                            + " If that input lags the stream, as a lake does, give --as-of the data's own time instead.");
        }
    }
}
