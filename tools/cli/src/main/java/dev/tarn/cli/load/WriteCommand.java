package dev.tarn.cli.load;

import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.TarnClient;
import dev.tarn.push.write.WriteRules;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    @Mixin
    WriteFlags writes;

    @Mixin
    CsvFlags csv;

    @Override
    protected void run() {
        WriteRules rules = checkUsage(writes::rules);
        try (TarnClient client = connect()) {
            long rows = FileWrite.run(client, name, path, csv.options(this::note), rules, this::note);
            print(Output.object().put("rows", rows), "Saved " + Output.count(rows, "row") + ".");
        }
    }
}
