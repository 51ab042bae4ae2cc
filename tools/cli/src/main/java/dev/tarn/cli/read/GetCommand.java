package dev.tarn.cli.read;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.TarnClient;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.records.Json;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Read keys, and print the same JSON as the HTTP call.")
public final class GetCommand extends ReadingCommand {
    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "KEY",
            description = "A composite key is a JSON array, or its parts joined by commas.")
    List<String> keys;

    @Override
    Json.Content read(TarnClient client, ReadOptions options) {
        return GetDocument.read(client, name, keys, fields, options);
    }
}
