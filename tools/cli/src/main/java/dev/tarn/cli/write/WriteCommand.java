package dev.tarn.cli.write;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.tarn.cli.ConfirmFlag;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.load.CsvFlags;
import dev.tarn.client.TarnClient;
import dev.tarn.input.InputFiles;
import dev.tarn.input.InputOptions;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.write.WriteRules;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "write", description = "Stream the rows of a file, in order.")
public final class WriteCommand extends Subcommand {
    private static final Pattern RUN = Pattern.compile("[0-9]{1,18}");
    private static final String SAVED_PIPE = "saved-rows";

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
            description = "Names the job that writes this file, so that each row counts once however often it is"
                    + " written. Needed with --add and --append.")
    @Nullable
    String feed;

    @Option(
            names = "--run",
            paramLabel = "N",
            description = "This input's number in its feed, such as its hour: 2030013109. A higher one is new, an equal"
                    + " one resumes, and a lower one is refused.")
    @Nullable
    String runId;

    @Mixin
    WriteFlags writes;

    @Mixin
    CsvFlags csv;

    @Spec
    CommandSpec command;

    @Override
    protected void run() {
        WriteRules rules = checkUsage(writes::rules).with(confirm.checks());
        FileFeed.Name named = feed(rules);
        try (InputFiles files = list();
                TarnClient client = connect()) {
            if (feed != null) {
                FeedEpoch.outwaitRestore(
                        client.admin(), TarnClient.await(client.admin().describe(name)), this::note);
            }
            FileWrite.Result done = FileWrite.run(client, name, files, rules, named, confirm.checks());
            ObjectNode document = Output.object().put("rows", done.rows());
            String rows = Output.count(done.rows(), "row");
            print(
                    named == null ? document : document.put("rerun", done.isRerun()),
                    done.isRerun()
                            ? "The feed has had run " + runId + " before. Of its " + rows
                                    + ", only those that were missing have counted now."
                            : "Saved " + rows + ".");
        }
    }

    /** Null for rows that can simply be written again. */
    private FileFeed.@Nullable Name feed(WriteRules rules) {
        if (feed == null && runId == null && !rules.merges()) {
            return null;
        }
        boolean isPipe = InputFiles.isPipe(path);
        if (feed != null
                && !feed.isBlank()
                && runId != null
                && RUN.matcher(runId).matches()
                && !isPipe) {
            return new FileFeed.Name(feed, runId);
        }
        String cause = feed == null && runId == null
                ? "Rows that add or append need --feed and --run, so that a retry doesn't count them twice."
                : "--feed and --run go together, and a run is a whole number of up to 18 digits.";
        throw wrongUsage((isPipe
                        ? "Rows that add or append, or have a --feed, must come from a file, since a pipe may give"
                                + " other rows to a retry. Save them as " + SAVED_PIPE + " first."
                        : cause)
                + " Nothing was saved. Give each new input of the job a higher run: `" + corrected(isPipe) + "`");
    }

    /** This command, with a file, a feed and a run. */
    private String corrected(boolean isPipe) {
        List<String> words = new ArrayList<>(List.of("tarn"));
        Iterator<String> given =
                command.root().commandLine().getParseResult().originalArgs().iterator();
        while (given.hasNext()) {
            String word = given.next();
            if (word.matches("--(feed|run)") && given.hasNext()) {
                given.next();
            } else if (!word.matches("(?s)--(feed|run)=.*")) {
                words.add(isPipe && word.equals(path.toString()) ? SAVED_PIPE : word);
            }
        }
        String digits = CharMatcher.inRange('0', '9').retainFrom(Strings.nullToEmpty(runId));
        words.addAll(List.of(
                "--feed", feed == null || feed.isBlank() ? "files" : feed,
                "--run", RUN.matcher(digits).matches() ? digits : "1"));
        return words.stream()
                .map(word -> word.matches("[\\w@%+=:,./-]+") ? word : "'" + word.replace("'", "'\\''") + "'")
                .collect(joining(" "));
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
