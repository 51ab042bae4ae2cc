package dev.tarn.gateway;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.DatasetVitals;
import dev.tarn.proto.HotKey;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.PushProgress;
import dev.tarn.proto.Rebuild;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.RegionReport;
import dev.tarn.proto.RegionSample;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerVitals;
import dev.tarn.proto.Version;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.status.Overview;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Made-up reports of three regions during a push. The last server in the west is down. */
final class LargeCluster {
    static final String MARKUP = "<img src=x onerror=\"document.title='markup'\"><b id=markup>";

    private static final List<String> REGIONS = List.of("east", "central", "west");
    private static final long RUNNING_PUSH = 2;

    private final Random random = new Random(1);
    private final List<NodeConfig> nodes = new ArrayList<>();
    private final ClusterState.Builder state = ClusterState.newBuilder();
    private final Map<String, NodeReport> reports = new HashMap<>();

    static Overview overview(int serversPerRegion) {
        LargeCluster cluster = new LargeCluster();
        REGIONS.forEach(region -> cluster.addRegion(region, serversPerRegion));
        cluster.state.putDatasets("members", members());
        return new Overview(new ClusterConfig("large", cluster.nodes), cluster.state.build(), cluster.reports);
    }

    private void addRegion(String region, int servers) {
        RegionReport.Builder report = RegionReport.newBuilder();
        for (int i = 1; i <= servers; i++) {
            String name = addNode(region, Role.SERVER, i);
            boolean up = !region.equals("west") || i < servers;
            Server.Builder server =
                    Server.newBuilder().setName(name).setRegion(region).setUp(up);
            Servers.put(
                    state, name, server.setZone(up ? "rack-" + i / 40 : MARKUP).build());
            if (up) {
                report.addServers(ServerVitals.newBuilder()
                        .setName(name)
                        .setReplicas(16)
                        .setServing(16)
                        .setLagMs(random.nextInt(1_200))
                        .setReadP99Micros(random.nextInt(900))
                        .setKeysPerSecond(2_667)
                        .setFreeDiskBytes(800_000_000_000L));
            }
        }
        for (int i = 0; i < 300; i++) {
            report.addHistory(RegionSample.newBuilder()
                    .setAtMs(i * 2_000L)
                    .setLagMs(1_000 + random.nextInt(200))
                    .setReadP99Micros(700 + random.nextInt(200))
                    .setKeysPerSecond(3_900_000 + random.nextInt(200_000)));
        }
        report.putPushes(
                RUNNING_PUSH,
                PushProgress.newBuilder()
                        .setReplicas(24_576)
                        .setReadyReplicas(20_000)
                        .setBytes(30_000_000_000_000L)
                        .build());
        report.addDatasets(DatasetVitals.newBuilder()
                .setDataset("members")
                .setKeysPerSecond(4_000_000)
                .setBytesPerSecond(60e9)
                .setReadP99Micros(850)
                .setStreamRecordsPerSecond(150_000)
                .setLagMs(1_100)
                .setDiskBytes(190_000_000_000_000L)
                .addHotKeys(HotKey.newBuilder()
                        .setKey(ByteString.copyFromUtf8(MARKUP))
                        .setPerSecond(9_000)));
        report.setRebuildCount(16)
                .addRebuilds(Rebuild.newBuilder()
                        .setDataset("members")
                        .setPartition(7)
                        .setServer(region + "-server-1")
                        .setBytes(1_000_000_000)
                        .setExpectedBytes(4_000_000_000L));
        NodeReport ready = NodeReport.newBuilder().setReady(true).build();
        String controller = addNode(region, Role.CONTROLLER, 1);
        reports.put(controller, ready.toBuilder().setRegion(report).build());
        reports.put(addNode(region, Role.LOG, 1), ready);
        state.putRegions(
                region, Region.newBuilder().setTerm(1).setController(controller).build());
    }

    private String addNode(String region, Role role, int number) {
        String name = region + "-" + role + "-" + number;
        nodes.add(new NodeConfig(name, role, region, "", name, name, 7400, ""));
        return name;
    }

    private static Dataset members() {
        Manifest.Builder manifest = Manifest.newBuilder()
                .addPartitions(
                        PartitionManifest.newBuilder().setKeys(2_000_000_000).setBytes(30_000_000_000_000L));
        Dataset.Builder members = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder()
                        .setName("members")
                        .addKeyColumns("id")
                        .setPartitions(8_192))
                .addVersions(Version.newBuilder().setNumber(1).setPushId(1))
                .addPushes(Push.newBuilder()
                        .setId(1)
                        .setStage(Push.Stage.ACTIVATED)
                        .setManifest(manifest))
                .addPushes(Push.newBuilder().setId(RUNNING_PUSH).setStage(Push.Stage.SEALED))
                .addPushes(Push.newBuilder()
                        .setId(3)
                        .setStage(Push.Stage.ABORTED)
                        .setFailure(PushFailure.newBuilder().setMessage(MARKUP)));
        REGIONS.forEach(region -> members.putPlacements(region, RegionPlacement.getDefaultInstance()));
        return members.build();
    }
}
