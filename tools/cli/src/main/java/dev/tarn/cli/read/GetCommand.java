package dev.tarn.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.cli.Subcommand;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.records.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Read keys, and print the same JSON as the HTTP call.")
public final class GetCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "KEY",
            description = "A composite key is a JSON array, or its parts joined by commas.")
    List<String> keys;

    @Option(names = "--fields", paramLabel = "FIELD", split = ",", description = "Return only these fields.")
    @Nullable
    List<String> fields;

    @Option(names = "--session", paramLabel = "TOKEN", description = "Continue the session of an earlier answer.")
    @Nullable
    String token;

    @Option(names = "--push", paramLabel = "ID", description = "Read this held push as it would be served.")
    @Nullable
    String push;

    @Override
    protected void run() {
        if (push != null && token != null) {
            throw wrongUsage("Give --push or --session, not both");
        }
        String held = push;
        ReadOptions options = held == null
                ? ReadOptions.in(token == null ? new Session() : Session.fromToken(token))
                : checkUsage(() -> GetDocument.heldPush(held));
        try (TarnClient client = connect()) {
            print(new String(Json.write(GetDocument.read(client, name, keys, fields, options)), UTF_8));
        }
    }
}
