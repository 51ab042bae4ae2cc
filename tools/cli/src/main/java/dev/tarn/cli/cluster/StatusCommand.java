package dev.tarn.cli.cluster;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.dataset.DatasetReport;
import dev.tarn.client.DatasetStatus;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.WriteRefusals;
import dev.tarn.status.Overview;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "status",
        description = "Show regions, nodes, datasets, pushes and rebuilds, or one dataset's troubles and replicas.")
public final class StatusCommand extends Subcommand {
    private static final int LISTED_NODES = 20;

    @Parameters(paramLabel = "NAME", arity = "0..1", description = "The dataset.")
    @Nullable
    String name;

    @Override
    protected void run() {
        try (TarnClient client = connect()) {
            if (name == null) {
                showOverview(await(Overview.gather(client)).toJson());
            } else {
                DatasetStatus status = await(client.admin().status(name));
                showDataset(
                        name,
                        status,
                        await(Overview.gather(client)).toJson().path("troubles"),
                        WriteRefusals.ofPlainWrites(client.admin().state(), name)
                                .map(TarnException::getMessage));
            }
        }
    }

    private void showDataset(String dataset, DatasetStatus status, JsonNode allTroubles, Optional<String> refusal) {
        Listing replicas = new Listing("replicas", "partition", "region", "leader", "replicas");
        for (DatasetStatus.Partition partition : status.partitions()) {
            partition.regions().forEach((region, line) -> {
                ObjectNode row = Output.object()
                        .put("partition", partition.id())
                        .put("region", region)
                        .put("leader", line.leader());
                line.replicas().forEach(row.putArray("replicas")::add);
                replicas.add(row);
            });
        }
        ObjectNode document = new ObjectMapper().valueToTree(status);
        ArrayNode own = document.putArray("troubles");
        allTroubles
                .valueStream()
                .filter(trouble -> trouble.path("dataset").asText().equals(dataset))
                .forEach(own::add);
        Listing troubles = new Listing("troubles", "server", "partition", "halted", "cause").addAll(own);
        refusal.ifPresent(cause -> document.put("writes_refused", cause));
        print(
                document,
                dataset + " is at version " + status.version() + "."
                        + refusal.map(cause -> "\n" + cause).orElse("") + "\n\n"
                        + (troubles.isEmpty() ? "" : troubles.titled() + "\n\n") + replicas.titled());
    }

    private void showOverview(JsonNode overview) {
        JsonNode regions = overview.path("regions");
        Stream<Listing> always = Stream.of(
                new Listing("regions", "name", "state", "controller", "servers", "down", "drained").addAll(regions),
                new Listing(
                                "load",
                                "name",
                                "keys_per_second",
                                "read_p99_micros",
                                "lag_ms",
                                "unserved_partitions",
                                "rebuilds")
                        .addAll(regions),
                DatasetReport.listing(overview.path("datasets")));
        Stream<Listing> ifAny = Stream.of(
                new Listing(
                                "traffic",
                                "dataset",
                                "region",
                                "keys_per_second",
                                "writes_per_second",
                                "read_p99_micros",
                                "lag_ms",
                                "disk_bytes")
                        .addAll(overview.path("traffic")),
                new Listing("hot keys", "dataset", "region", "key", "reads_per_second")
                        .addAll(overview.path("hot_keys")),
                new Listing("hot written keys", "dataset", "region", "key", "writes_per_second")
                        .addAll(overview.path("hot_written_keys")),
                new Listing("pushes", "dataset", "push", "stage", "region", "bytes", "ready_replicas", "replicas")
                        .addAll(overview.path("pushes")),
                new Listing("rebuilds", "server", "dataset", "partition", "bytes", "expected_bytes")
                        .addAll(overview.path("rebuilds")),
                new Listing("troubles", "server", "dataset", "partition", "halted", "cause")
                        .addAll(overview.path("troubles")),
                new Listing("refusals", "name", "writes_refused")
                        .addAll(overview.path("datasets").findParents("writes_refused")),
                new Listing("nodes", "name", "role", "state", "cause").addAll(troubledNodes(regions)),
                new Listing("upgrade", "waits_for").addAll(overview.path("upgrade")),
                new Listing("log links", "link", "state", "hub").addAll(overview.path("log_links")),
                new Listing("log disks", "node", "state", "copy", "cause").addAll(overview.path("log_disks")));
        print(
                overview,
                Stream.concat(always, ifAny.filter(listing -> !listing.isEmpty()))
                        .map(Listing::titled)
                        .collect(Collectors.joining("\n\n")));
    }

    private static List<JsonNode> troubledNodes(JsonNode regions) {
        return regions.valueStream()
                .flatMap(region -> region.path("nodes").valueStream())
                .filter(node -> node.path("troubled").asBoolean())
                .limit(LISTED_NODES)
                .toList();
    }
}
