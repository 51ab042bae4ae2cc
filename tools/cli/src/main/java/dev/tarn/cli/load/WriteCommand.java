package dev.tarn.cli.load;

import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.TarnClient;
import dev.tarn.input.InputFiles;
import dev.tarn.input.InputOptions;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.WriteRules;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "write", description = "Stream the rows of a file, in order.")
public final class WriteCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    @Parameters(
            index = "1",
            paramLabel = "PATH",
            description = "A file or folder in any format that push takes, or - for standard input.")
    Path path;

    @Option(
            names = "--confirm",
            description =
                    "Accept a shard that is missing or seems cut short, a --delete-if that no row has, an input that --feed"
                            + " refuses, or --id without a look at the log.")
    boolean confirm;

    @Option(
            names = "--feed",
            paramLabel = "FEED",
            description = "Count each row once, however often this input is written under this name. Not for a pipe.")
    @Nullable
    String feed;

    @Mixin
    WriteFlags writes;

    @Mixin
    CsvFlags csv;

    @Override
    protected void run() {
        WriteRules rules = checkUsage(writes::rules);
        try (InputFiles files = list();
                TarnClient client = connect()) {
            long rows = FileWrite.run(client, name, files, rules, feed, confirm);
            print(Output.object().put("rows", rows), "Saved " + Output.count(rows, "row") + ".");
        }
    }

    private InputFiles list() {
        InputOptions options = csv.options(this::note);
        try {
            InputFiles files = new InputFiles(List.of(path), options);
            if (!confirm) {
                files.requireWholeParts();
            }
            return files;
        } catch (TarnException e) {
            throw WriteWindow.nothingSaved(e);
        }
    }
}
