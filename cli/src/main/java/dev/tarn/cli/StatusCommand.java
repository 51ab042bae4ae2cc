package dev.tarn.cli;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.client.Admin;
import dev.tarn.client.DatasetStatus;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Region;
import dev.tarn.proto.Server;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "status", description = "Show regions and datasets, or one dataset's leaders and replicas.")
final class StatusCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", arity = "0..1", description = "The dataset.")
    @Nullable
    String name;

    @Override
    void run(Admin admin) {
        if (name == null) {
            showOverview(admin.state());
        } else {
            showDataset(name, await(admin.status(name)));
        }
    }

    private void showDataset(String dataset, DatasetStatus status) {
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
        print(
                new ObjectMapper().valueToTree(status),
                dataset + " is at version " + status.version() + ".\n\n" + replicas);
    }

    private void showOverview(ClusterState state) {
        Listing regions = new Listing("regions", "name", "state", "controller", "servers", "down", "drained");
        cluster().regions().forEach(region -> regions.add(describe(state, region)));
        Listing datasets = DatasetReport.listing(state);
        print(regions.document().setAll(datasets.document()), regions + "\n\n" + datasets);
    }

    private static ObjectNode describe(ClusterState state, String name) {
        Region region = state.getRegionsOrDefault(name, Region.getDefaultInstance());
        List<Server> servers = States.servers(state, name);
        ObjectNode row = Output.object()
                .put("name", name)
                .put("state", condition(state, name))
                .put("controller", region.getController())
                .put("servers", servers.size());
        names(servers, server -> !server.getUp()).forEach(row.putArray("down")::add);
        names(servers, Server::getDrained).forEach(row.putArray("drained")::add);
        return row;
    }

    private static String condition(ClusterState state, String region) {
        if (!States.alive(state, region)) {
            return "unreachable";
        }
        if (state.getRegionsOrThrow(region).getDrained()) {
            return "drained";
        }
        return States.healthy(state, region) ? "healthy" : "impaired";
    }

    private static List<String> names(List<Server> servers, Predicate<Server> filter) {
        return servers.stream().filter(filter).map(Server::getName).toList();
    }
}
