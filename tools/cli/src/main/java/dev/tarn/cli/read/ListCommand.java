package dev.tarn.cli.read;

import dev.tarn.client.Listing;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.TarnClient;
import dev.tarn.gateway.datasets.ClusterDatasets;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.records.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Read all rows of a prefix, and print the same JSON as the HTTP call.")
public final class ListCommand extends ReadingCommand {
    @Parameters(
            index = "1",
            paramLabel = "PREFIX",
            description = "The dataset's --place-by columns, written as a key is.")
    String prefix;

    @Option(
            names = "--order-by",
            paramLabel = "COL",
            description = "A field or a key column. With a minus, as in --order-by=-score, the highest comes first.")
    @Nullable
    String order;

    @Option(names = "--limit", paramLabel = "N", description = "Return only the first so many rows.")
    @Nullable
    Integer limit;

    @Override
    Json.Content read(TarnClient client, ReadOptions options) {
        Listing ordered = order == null ? Listing.ALL : Listing.ALL.orderBy(order);
        Listing listing = checkUsage(() -> limit == null ? ordered : ordered.limit(limit));
        return TarnClient.await(GetDocument.list(
                new ClusterDatasets(client), name, codec -> codec.fromText(prefix), listing, fields, options, false));
    }
}
