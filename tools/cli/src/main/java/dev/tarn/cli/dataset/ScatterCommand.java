package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Placement;
import dev.tarn.proto.RegionPlacement;
import java.util.StringJoiner;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "scatter",
        description =
                "Move a dataset's replicas so that a dead server's load falls to many others, in regions that are large enough.")
final class ScatterCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Option(names = "--show", description = "Only show how far it has got.")
    boolean show;

    @Override
    protected void run(Admin admin) {
        Dataset dataset = await(show ? admin.describe(name) : admin.scatter(name));
        ObjectNode document = Output.object();
        StringJoiner text = new StringJoiner("\n").setEmptyValue(name + " has not been placed yet.");
        new TreeMap<>(dataset.getPlacementsMap()).forEach((region, placed) -> {
            int neighbours = mostNeighbours(placed);
            boolean scattering = dataset.getScatteringInList().contains(region);
            document.putObject(region).put("neighbours", neighbours).put("scattering", scattering);
            text.add("In " + region + ", a server shares partitions of " + name + " with up to " + neighbours
                    + " others." + (scattering ? " The region is scattering it, if it is large enough." : ""));
        });
        print(document, text.toString());
    }

    private static int mostNeighbours(RegionPlacement placed) {
        SetMultimap<String, String> together = HashMultimap.create();
        for (Placement line : placed.getPartitionsList()) {
            line.getReplicasList().forEach(server -> together.putAll(server, line.getReplicasList()));
        }
        return together.asMap().values().stream()
                .mapToInt(servers -> servers.size() - 1)
                .max()
                .orElse(0);
    }
}
