package dev.tarn.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.cli.Subcommand;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.records.Json;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads rows, and prints the same JSON as the HTTP call. */
abstract class ReadingCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    @Option(names = "--fields", paramLabel = "FIELD", split = ",", description = "Return only these fields.")
    @Nullable
    List<String> fields;

    @Option(names = "--session", paramLabel = "TOKEN", description = "Continue the session of an earlier answer.")
    @Nullable
    String token;

    @Option(names = "--push", paramLabel = "ID", description = "Read this held push as it would be served.")
    @Nullable
    String push;

    @Option(names = "--version", paramLabel = "N", description = "Read exactly this kept version.")
    @Nullable
    Long version;

    @Option(names = "--label", paramLabel = "LABEL", description = "Read the newest kept version with this label.")
    @Nullable
    String label;

    abstract Json.Content read(TarnClient client, ReadOptions options);

    @Override
    protected final void run() {
        ReadOptions options = readOptions();
        try (TarnClient client = connect()) {
            print(new String(Json.write(read(client, options)), UTF_8));
        }
    }

    private ReadOptions readOptions() {
        if (push != null && token != null) {
            throw wrongUsage("Give --push or --session, not both");
        }
        if (Stream.of(push, version, label).filter(Objects::nonNull).count() > 1) {
            throw wrongUsage("Give only one of --push, --version and --label");
        }
        ReadOptions inSession = ReadOptions.in(token == null ? new Session() : Session.fromToken(token));
        return checkUsage(() -> {
            if (push != null) {
                return GetDocument.heldPush(push);
            }
            if (version != null) {
                return inSession.withVersion(version);
            }
            return label == null ? inSession : inSession.withLabel(label);
        });
    }
}
