package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.net.RpcServer;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.rules.ControlFold;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Disks that were all rolled back together need no override. Only a server that has read further shows the loss. */
@Timeout(200)
class LateWitnessIT {
    @Test
    void theLogHoldsAStreamBackOnceAServerReturnsWithMore(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws Exception {
        try (LogCluster cluster = new LogCluster(root, 3);
                Log log = new KafkaLog(cluster.config, "east")) {
            NodeConfig witness = cluster.listAServer();
            cluster.start(0, 1, 2);
            cluster.awaitReady(0, 1, 2);
            Sample sample = new Sample(cluster, 0, 1, 2);

            RpcServer server = serve(cluster, witness, sample.topic.datasetId(), Sample.RECORDS + 1);
            try (server) {
                eventually("the leader holds it back", () -> cluster.stamp(0).getPossibleLossMs() > 0);
                assertThatThrownBy(() ->
                                log.append(sample.topic, 0, Sample.value(0)).get())
                        .hasMessageContaining("holds the stream back");

                Dataset dataset = Dataset.newBuilder()
                        .setId(sample.topic.datasetId())
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1))
                        .build();
                assertThat(StreamMarks.acceptLoss(log, dataset, 1)
                                .getFirst()
                                .get()
                                .offset())
                        .isEqualTo(Sample.RECORDS);
            }
        }
    }

    @Test
    void noNodeGoesOnBeforeASlowerOneHasComparedTheControlLog(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws Exception {
        try (LogCluster cluster = new LogCluster(root, 4);
                Log log = new KafkaLog(cluster.config, "east")) {
            NodeConfig witness = cluster.listAServer();
            cluster.start(0, 1, 2, 3);
            cluster.awaitReady(0, 1, 2, 3);
            try (Admin admin = new KafkaClients(cluster.config).admin()) {
                int slow = KafkaLayout.brokerId(cluster.config.nodes().get(3));
                String control = new KafkaLayout(cluster.config).name(Topic.CONTROL);
                admin.createTopics(List.of(new NewTopic(control, Map.of(0, List.of(slow)))))
                        .all()
                        .get();
            }
            Sample sample = new Sample(cluster, 0, 1, 2);
            cluster.kill(0, 1, 2, 3);

            RpcServer server = serve(cluster, witness, ServerReport.newBuilder().setControlOffset(5));
            try (server) {
                cluster.start(0, 1, 2);
                eventually(
                        "it waits or goes on",
                        () -> cluster.ready(0) || cluster.health(0).getWaiting().contains("control log"));
                assertThat(cluster.ready(0))
                        .as("it went on, though the control log was not compared")
                        .isFalse();

                cluster.start(3);
                cluster.awaitReady(0, 1, 2, 3);
                assertThatThrownBy(() ->
                                log.append(sample.topic, 0, Sample.value(0)).get())
                        .hasMessageContaining("holds the stream back");
            }
        }
    }

    private static RpcServer serve(LogCluster cluster, NodeConfig node, long datasetId, long position) {
        return serve(
                cluster,
                node,
                ServerReport.newBuilder()
                        .addReplicas(ReplicaReport.newBuilder()
                                .setDatasetId(datasetId)
                                .setPosition(position)));
    }

    private static RpcServer serve(LogCluster cluster, NodeConfig node, ServerReport.Builder read) {
        Reply report = Reply.newBuilder()
                .setServerReport(read.setPosition(Lineage.position(ControlFold.EMPTY)))
                .build();
        return RpcServer.start(
                cluster.config,
                node.listen(),
                node.port(),
                call -> call.hasDescribeServer()
                        ? completedFuture(report)
                        : failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "It only reports")));
    }
}
