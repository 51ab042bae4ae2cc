package dev.tarn.log;

import static dev.tarn.log.KafkaTopics.future;

import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeLogDirsOptions;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Node;

/** Asks Kafka where its brokers are, and whether they fit the cluster. */
record KafkaSurvey(Admin admin, Members members) {
    private static final int DISKS_TIMEOUT_MS = 1_000;

    CompletableFuture<Brokers> brokers() {
        return registered().thenApply(nodes -> Brokers.of(members, nodes));
    }

    /** Fails with CONFLICT if the members leave out a log node that runs, or most of those that vote. */
    CompletableFuture<Void> checkComplete() {
        return registered().thenAcceptBoth(future(admin.describeMetadataQuorum().quorumInfo()), (nodes, quorum) -> {
            Set<Integer> listed = ids(node -> true);
            List<String> running = nodes.stream()
                    .filter(node -> !node.isFenced() && !listed.contains(node.id()))
                    .map(node -> node.host() + ":" + node.port() + " in " + node.rack())
                    .toList();
            long voters = quorum.voters().stream()
                    .map(QuorumInfo.ReplicaState::replicaId)
                    .filter(listed::contains)
                    .count();
            if (!running.isEmpty() || 2 * voters <= quorum.voters().size()) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "The cluster file disagrees with the log: it has " + voters + " of its "
                                + quorum.voters().size() + " voters, and lacks the log nodes at " + running);
            }
        });
    }

    /** Fails with CONFLICT if the change from these members to those isn't safe. */
    CompletableFuture<Void> checkChange(Members next) {
        return registered()
                .thenAccept(nodes ->
                        Brokers.of(members, nodes).checkChangeTo(Brokers.of(next, nodes), next.getLogRegionsList()));
    }

    /** Whether every log node of the members has joined, and just those vote that should. */
    CompletableFuture<Boolean> hasAllMembers(Brokers brokers) {

        return future(admin.describeMetadataQuorum().quorumInfo())
                .thenApply(quorum -> ids(node -> true).stream().allMatch(brokers::contains)
                        && ids(LogNode::getVoter)
                                .equals(quorum.voters().stream()
                                        .map(QuorumInfo.ReplicaState::replicaId)
                                        .collect(Collectors.toSet())));
    }

    private Set<Integer> ids(Predicate<LogNode> wanted) {
        return members.getLogNodesList().stream()
                .filter(wanted)
                .map(node -> KafkaLayout.brokerId(node.getName()))
                .collect(Collectors.toSet());
    }

    CompletableFuture<List<BrokerDisk>> disks() {
        return brokers().thenCompose(brokers -> {
            List<Integer> up = brokers.up().stream().filter(brokers::contains).toList();
            List<CompletableFuture<Stream<BrokerDisk>>> answers = admin
                    .describeLogDirs(up, new DescribeLogDirsOptions().timeoutMs(DISKS_TIMEOUT_MS))
                    .descriptions()
                    .entrySet()
                    .stream()
                    .map(answer -> future(answer.getValue())
                            .thenApply(dirs -> disk(answer.getKey(), brokers, dirs.values()))
                            .exceptionally(failure -> Stream.empty()))
                    .toList();
            return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                    .thenApply(all ->
                            answers.stream().flatMap(CompletableFuture::join).toList());
        });
    }

    private Stream<BrokerDisk> disk(int id, Brokers brokers, Collection<LogDirDescription> dirs) {
        String name = members.getLogNodesList().stream()
                .map(LogNode::getName)
                .filter(node -> KafkaLayout.brokerId(node) == id)
                .findAny()
                .orElse(KafkaLayout.nameOfUnknown(id));
        long free = dirs.stream().mapToLong(dir -> dir.usableBytes().orElse(0)).sum();
        long total = dirs.stream().mapToLong(dir -> dir.totalBytes().orElse(0)).sum();
        Map<Topic, Long> topics = new HashMap<>();
        dirs.forEach(dir -> dir.replicaInfos()
                .forEach((partition, copy) -> KafkaLayout.parseAny(partition.topic())
                        .ifPresent(topic -> topics.merge(topic, copy.size(), Long::sum))));
        return total == 0 ? Stream.empty() : Stream.of(new BrokerDisk(name, brokers.regionOf(id), free, total, topics));
    }

    private CompletableFuture<Collection<Node>> registered() {
        return future(admin.describeCluster(new DescribeClusterOptions().includeFencedBrokers(true))
                .nodes());
    }
}
