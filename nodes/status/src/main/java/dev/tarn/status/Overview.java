package dev.tarn.status;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.client.Admin;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushProgress;
import dev.tarn.proto.Rebuild;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionReport;
import dev.tarn.proto.RegionSample;
import dev.tarn.proto.Server;
import dev.tarn.proto.Trouble;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.LogNodes;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.UpgradeWaits;
import dev.tarn.protocol.control.WriteRefusals;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * How the whole cluster stands. Servers are never asked: each region's active controller has their reports already.
 *
 * @param reports by name, of the controllers, log nodes and gateways that answered
 */
public record Overview(ClusterConfig cluster, ClusterState state, Map<String, NodeReport> reports) {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Never fails: a node that doesn't answer is shown as such. */
    public static CompletableFuture<Overview> gather(TarnClient client) {
        Admin admin = client.admin();
        ClusterConfig cluster = withRecordedLogNodes(client.cluster(), admin.state());
        Map<String, NodeReport> reports = new ConcurrentHashMap<>();
        CompletableFuture<?>[] calls = cluster.nodes().stream()
                .filter(node -> node.role() != Role.SERVER)
                .map(node -> (node.role() == Role.GATEWAY
                                ? Gateways.check(node, cluster.security(), TIMEOUT)
                                : admin.describeNode(node, TIMEOUT))
                        .thenAccept(report -> reports.put(node.name(), report)))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(calls).handle((_, _) -> new Overview(cluster, admin.state(), reports));
    }

    /** A gateway may have read its cluster file before the log nodes were replaced. */
    private static ClusterConfig withRecordedLogNodes(ClusterConfig file, ClusterState state) {
        LogNodes logNodes = new LogNodes(file);
        logNodes.follow(state.getMembers());
        List<NodeConfig> nodes = Stream.concat(
                        file.nodes().stream()
                                .filter(node -> node.role() != Role.LOG
                                        || logNodes.get().contains(node)),
                        logNodes.get().stream().filter(node -> file.regions().contains(node.region())))
                .distinct()
                .toList();
        return new ClusterConfig(file.id(), nodes, file.security(), file.votersPerRegion());
    }

    /** Takes milliseconds in a large cluster, so keep it off the client's threads. */
    public ObjectNode toJson() {
        ObjectNode overview = JsonNodeFactory.instance.objectNode();
        ArrayNode regions = overview.putArray("regions");
        ArrayNode datasets = overview.putArray("datasets");
        ArrayNode pushes = overview.putArray("pushes");
        ArrayNode rebuilds = overview.putArray("rebuilds");
        ArrayNode troubles = overview.putArray("troubles");
        ArrayNode logDisks = overview.putArray("log_disks");
        new TreeMap<>(reports).forEach((node, report) -> logDisks.addAll(DiskRows.of(node, report.getDisk())));
        overview.putArray("log_links").addAll(LogRows.of(reports.values()).links());
        addLogTroubles(troubles);
        for (String region : cluster.regions()) {
            report(region).getTroublesList().forEach(trouble -> describe(trouble, troubles.addObject()));
            describeRegion(region, regions.addObject());
            report(region).getRebuildsList().forEach(rebuild -> describe(rebuild, rebuilds.addObject()));
        }
        for (Dataset dataset : new TreeMap<>(state.getDatasetsMap()).values()) {
            datasets.add(describe(dataset));
            dataset.getPushesList().stream()
                    .filter(States::running)
                    .forEach(push -> addProgress(dataset, push, pushes));
        }
        TrafficRows.addTo(overview, this);
        ArrayNode upgrade = overview.put("format", States.format(state)).putArray("upgrade");
        UpgradeWaits.of(state).forEach(wait -> upgrade.addObject().put("waits_for", wait));
        return overview;
    }

    private void describeRegion(String name, ObjectNode row) {
        List<Server> servers = States.servers(state, name);
        row.put("name", name)
                .put("state", condition(name))
                .put("controller", recorded(name).getController())
                .put("servers", servers.size());
        ArrayNode down = row.putArray("down");
        ArrayNode drained = row.putArray("drained");
        servers.stream().filter(server -> !server.getUp()).forEach(server -> down.add(server.getName()));
        servers.stream().filter(Server::getDrained).forEach(server -> drained.add(server.getName()));
        RegionReport report = report(name);
        ArrayNode history = row.putArray("history");
        if (report.getHistoryCount() > 0) {
            RegionSample now = report.getHistoryList().getLast();
            describe(now, row)
                    .put("unserved_partitions", report.getUnservedPartitions())
                    .put("endangered_partitions", report.getEndangeredPartitions())
                    .put("troubles", report.getTroubleCount())
                    .put("rebuilds", report.getRebuildCount());
            report.getHistoryList()
                    .forEach(sample ->
                            describe(sample, history.addObject()).put("age_ms", now.getAtMs() - sample.getAtMs()));
        }
        row.set("nodes", new NodeRows(this, name).toJson());
    }

    private String condition(String region) {
        if (cluster.nodes(Role.CONTROLLER, region).isEmpty()) {
            return "log only";
        }
        boolean answers =
                cluster.nodes(Role.CONTROLLER, region).stream().anyMatch(node -> reports.containsKey(node.name()));
        if (cluster.nodes(Role.CONTROLLER, region).stream()
                        .allMatch(node -> !logLost(node).isEmpty() || !reports.containsKey(node.name()))
                && answers) {
            return "read-only";
        }
        if (!answers || !States.alive(state, region)) {
            return "unreachable";
        }
        // Health is counted in heartbeats, so without the log the state shows every region as it last was.
        if (report(region).getLogSilent()) {
            return "read-only";
        }
        if (recorded(region).getDrained()) {
            return "drained";
        }
        if (recorded(region).getProgress().getOutOfRoom()) {
            return "full";
        }
        return States.healthy(state, region) ? "healthy" : "impaired";
    }

    private String logLost(NodeConfig controller) {
        return reports.getOrDefault(controller.name(), NodeReport.getDefaultInstance())
                .getLogLost();
    }

    /** They concern no server, so the controller or the log stands in its place. */
    private void addLogTroubles(ArrayNode troubles) {
        for (NodeConfig node : cluster.nodes(Role.CONTROLLER)) {
            if (!logLost(node).isEmpty()) {
                troubles.addObject()
                        .put("server", node.name())
                        .put("halted", true)
                        .put("cause", logLost(node));
            }
        }
        new TreeMap<>(state.getDatasetsMap()).forEach((name, dataset) -> {
            if (dataset.hasLogFault()) {
                troubles.addObject()
                        .put("server", "the log")
                        .put("halted", false)
                        .put("cause", name + ": " + dataset.getLogFault().getMessage());
            }
        });
    }

    private static ObjectNode describe(RegionSample sample, ObjectNode row) {
        return row.put("keys_per_second", sample.getKeysPerSecond())
                .put("read_p99_micros", sample.getReadP99Micros())
                .put("lag_ms", sample.getLagMs());
    }

    private static void describe(Rebuild rebuild, ObjectNode row) {
        row.put("server", rebuild.getServer())
                .put("dataset", rebuild.getDataset())
                .put("partition", rebuild.getPartition())
                .put("bytes", rebuild.getBytes())
                .put("expected_bytes", rebuild.getExpectedBytes());
    }

    private static void describe(Trouble trouble, ObjectNode row) {
        row.put("server", trouble.getServer())
                .put("halted", trouble.getHalted())
                .put("cause", trouble.getCause());
        if (!trouble.getDataset().isEmpty()) {
            row.put("dataset", trouble.getDataset()).put("partition", trouble.getPartition());
        }
    }

    private ObjectNode describe(Dataset dataset) {
        long streamedKeys = cluster.regions().stream()
                .mapToLong(region -> report(region).getStreamedKeysOrDefault(dataset.getId(), 0))
                .max()
                .orElse(0);
        ObjectNode row = DatasetRows.summary(dataset, streamedKeys);
        WriteRefusals.ofPlainWrites(state, dataset.getSpec().getName())
                .ifPresent(refusal -> row.put("writes_refused", refusal.getMessage()));
        cluster.regions().stream()
                .filter(region ->
                        recorded(region).getProgress().getBehindDatasetsList().contains(dataset.getId()))
                .forEach(row.putArray("behind")::add);
        row.set("versions", DatasetRows.versions(dataset));
        return row.set("pushes", DatasetRows.pushes(dataset));
    }

    private void addProgress(Dataset dataset, Push push, ArrayNode pushes) {
        for (String region : cluster.regions()) {
            if (dataset.containsPlacements(region)) {
                PushProgress progress =
                        report(region).getPushesOrDefault(push.getId(), PushProgress.getDefaultInstance());
                pushes.addObject()
                        .put("dataset", dataset.getSpec().getName())
                        .put("push", DatasetRows.pushId(push.getId()))
                        .put("stage", DatasetRows.stage(push))
                        .put("region", region)
                        .put("bytes", progress.getBytes())
                        .put("ready_replicas", progress.getReadyReplicas())
                        .put("replicas", progress.getReplicas());
            }
        }
    }

    Region recorded(String region) {
        return state.getRegionsOrDefault(region, Region.getDefaultInstance());
    }

    /** Empty if the region's active controller didn't answer. */
    RegionReport report(String region) {
        return reports.getOrDefault(recorded(region).getController(), NodeReport.getDefaultInstance())
                .getRegion();
    }
}
