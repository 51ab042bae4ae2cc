package dev.tarn.cli.read;

import dev.tarn.cli.Subcommand;
import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.TarnClient;
import dev.tarn.gateway.datasets.ChangesDocument;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "changes", description = "Read the rows that have changed, and print the same JSON as the HTTP call.")
public final class ChangesCommand extends Subcommand {
    private static final Pattern PART = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    @Option(
            names = "--from",
            paramLabel = "TOKEN",
            description = "An earlier answer's next. Without it, a reset and a snapshot begin.")
    @Nullable
    String token;

    @Option(names = "--part", paramLabel = "I/N", description = "Only one of N shares of the keys, counted from 0.")
    @Nullable
    String part;

    @Option(names = "--wait", paramLabel = "DURATION", description = "Wait so long for a change, up to 30s.")
    Duration waiting = Duration.ZERO;

    @Option(names = "--all", description = "Go on while there is more, and print each answer on a line of its own.")
    boolean all;

    @Override
    protected void run() throws IOException {
        ChangeOptions options = checkUsage(this::options);
        try (TarnClient client = connect()) {
            Changes changes;
            do {
                changes = client.changes(name, options);
                print(new ChangesDocument(changes, false));
                options = ChangeOptions.after(changes.next());
            } while (all && changes.more());
        }
    }

    private ChangeOptions options() {
        ChangeOptions options = ChangeOptions.after(token).withWait(waiting);
        if (part == null) {
            return options;
        }
        Matcher numbers = PART.matcher(part);
        if (!numbers.matches()) {
            throw wrongUsage("--part takes two numbers, such as 3/16 for the fourth of 16 parts");
        }
        return options.withPart(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)));
    }
}
