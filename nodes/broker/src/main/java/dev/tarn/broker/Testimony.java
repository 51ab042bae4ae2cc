package dev.tarn.broker;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * How far the servers have read the log. They read only saved records, so they are witnesses against disks that were
 * rolled back. The control log grows every second, so it dates even a disk that lacks the newest topics.
 */
record Testimony(KafkaLayout layout, List<NodeConfig> servers, Map<NodeConfig, ServerReport> reports) {
    private static final long TIMEOUT_MS = 2000;

    static Testimony gather(KafkaLayout layout, List<NodeConfig> servers, Transport transport) {
        Call call = Call.newBuilder()
                .setDescribeServer(Nothing.getDefaultInstance())
                .build();
        Map<NodeConfig, CompletableFuture<Reply>> replies = new LinkedHashMap<>();
        servers.forEach(server -> replies.put(server, transport.call(server.address(), call, TIMEOUT_MS)));
        Map<NodeConfig, ServerReport> reports = new LinkedHashMap<>();
        replies.forEach((server, reply) -> {
            ServerReport report =
                    reply.exceptionally(_ -> Reply.getDefaultInstance()).join().getServerReport();
            // An empty disk is no witness.
            if (report.getControlOffset() > 0) {
                reports.put(server, report);
            }
        });
        return new Testimony(layout, servers, reports);
    }

    /**
     * Why a log node of the region may not go on, if there is a reason. Its own region's servers were the ones sure to be
     * reading while it ran.
     *
     * @param ends by folder, the furthest that a copy at hand reaches. They must have been taken after this testimony
     */
    Optional<String> objection(String region, Map<String, Long> ends) {
        for (var witness : reports.entrySet()) {
            for (var read : positions(witness.getValue()).entrySet()) {
                // A server may still have a replica of a dataset that was deleted.
                if (ends.getOrDefault(read.getKey(), Long.MAX_VALUE) < read.getValue()) {
                    return Optional.of(witness.getKey().name() + " has read saved records of " + read.getKey()
                            + " that no disk at hand holds");
                }
            }
        }
        List<NodeConfig> local = servers.stream()
                .filter(server -> server.region().equals(region))
                .toList();
        long heard = local.stream().filter(reports::containsKey).count();
        return local.isEmpty() || heard > local.size() / 2
                ? Optional.empty()
                : Optional.of("too few servers of " + region + " are up to show that this disk isn't old");
    }

    private Map<String, Long> positions(ServerReport report) {
        Map<String, Long> positions = new LinkedHashMap<>();
        positions.put(folder(Topic.CONTROL, 0), report.getControlOffset());
        for (ReplicaReport replica : report.getReplicasList()) {
            positions.put(folder(Topic.stream(replica.getDatasetId()), replica.getPartition()), replica.getPosition());
        }
        return positions;
    }

    private String folder(Topic topic, int partition) {
        return new TopicPartition(layout.name(topic), partition).toString();
    }
}
