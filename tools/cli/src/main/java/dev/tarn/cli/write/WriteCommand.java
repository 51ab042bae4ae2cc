package dev.tarn.cli.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.ConfirmFlag;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.load.CsvFlags;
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

    @Mixin
    ConfirmFlag confirm;

    @Option(
            names = "--feed",
            paramLabel = "FEED",
            description = "Count each row once, however often this input is written under this name. Not for a pipe.")
    @Nullable
    String feed;

    @Option(
            names = "--run",
            paramLabel = "RUN",
            description = "Names this input of --feed, such as its hour. Default: an input is known by its bytes.")
    @Nullable
    String runId;

    @Mixin
    WriteFlags writes;

    @Mixin
    CsvFlags csv;

    @Override
    protected void run() {
        WriteRules rules = checkUsage(writes::rules).with(confirm.checks());
        if (runId != null && (feed == null || runId.isBlank())) {
            throw wrongUsage("--run goes with --feed, and can't be empty");
        }
        try (InputFiles files = list();
                TarnClient client = connect()) {
            FileWrite.Result done = FileWrite.run(
                    client, name, files, rules, feed == null ? null : new FileFeed.Name(feed, runId), confirm.checks());
            ObjectNode document = Output.object().put("rows", done.rows());
            String rows = Output.count(done.rows(), "row");
            print(
                    feed == null && !done.isRerun() ? document : document.put("rerun", done.isRerun()),
                    done.isRerun()
                            ? (feed == null ? name : "The feed") + " has had this input of " + rows
                                    + " before. Only those that were missing have counted now."
                            : "Saved " + rows + ".");
        }
    }

    private InputFiles list() {
        InputOptions options = csv.options(confirm.checks(), this::note);
        try {
            InputFiles files = new InputFiles(List.of(path), options);
            files.requireWholeParts(confirm.checks());
            return files;
        } catch (TarnException e) {
            throw WriteWindow.nothingSaved(e);
        }
    }
}
