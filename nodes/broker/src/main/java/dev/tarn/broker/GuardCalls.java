package dev.tarn.broker;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.Call;
import dev.tarn.proto.CompareDisks;
import dev.tarn.proto.CopyPart;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.DiskStamp;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.ReadCopy;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Calls to the guards of the other log nodes, and to controllers. */
final class GuardCalls {
    private static final long TIMEOUT_MS = 1000;
    private static final long READ_TIMEOUT_MS = 10_000;

    private final Roster roster;
    private final NodeConfig self;
    private final Transport transport;

    GuardCalls(Roster roster, NodeConfig self, Transport transport) {
        this.roster = roster;
        this.self = self;
        this.transport = transport;
    }

    Roster roster() {
        return roster;
    }

    /** Doesn't wait for the voters to hear it. Their replies go to the listener. */
    void tell(long tick, int quorumEpoch, BiConsumer<NodeConfig, DiskReport> listener) {
        boolean awaitsVote = roster.wanted().contains(self) && !roster.voters().contains(self);
        call(
                        witnesses(),
                        CompareDisks.newBuilder()
                                .setTick(tick)
                                .setQuorumEpoch(quorumEpoch)
                                .setAwaitsVote(awaitsVote))
                .forEach((voter, reply) -> reply.thenAccept(report -> {
                    if (report != null) {
                        listener.accept(voter, report);
                    }
                }));
    }

    /** A node must have heard the others' ticks by the time that it gets its vote. */
    private List<NodeConfig> witnesses() {
        return Stream.concat(roster.voters().stream(), roster.wanted().stream())
                .distinct()
                .toList();
    }

    /** The reports of those that answer in time. */
    Map<NodeConfig, DiskReport> ask(DiskStamp stamp) {
        List<NodeConfig> nodes = roster.nodes();
        Map<NodeConfig, DiskReport> reports = askAtStart(nodes, stamp);
        // They may tell of a retired node that still counts.
        return nodes.containsAll(roster.nodes()) ? reports : askAtStart(roster.nodes(), stamp);
    }

    Map<NodeConfig, DiskReport> askVoters(DiskStamp stamp) {
        return askAtStart(witnesses(), stamp);
    }

    private Map<NodeConfig, DiskReport> askAtStart(List<NodeConfig> nodes, DiskStamp stamp) {
        Map<NodeConfig, DiskReport> reports = ask(nodes, question(stamp));
        roster.hear(reports.values());
        return reports;
    }

    Map<NodeConfig, DiskReport> askForEnds() {
        return ask(roster.nodes(), CompareDisks.newBuilder().setWantsEnds(true));
    }

    /** How far it has read the control log. Empty if it doesn't answer in time. */
    CompletableFuture<Optional<Long>> askController(NodeConfig controller) {
        Call call =
                Call.newBuilder().setDescribeNode(Nothing.getDefaultInstance()).build();
        return transport
                .call(controller.address(), call, TIMEOUT_MS)
                .handle((reply, _) -> Optional.ofNullable(reply)
                        .map(answer -> answer.getNodeReport().getControlOffset()));
    }

    /** Waits for those that answer in time. */
    void tellOfPossibleLoss(long timeMs) {
        ask(roster.nodes(), CompareDisks.newBuilder().setPossibleLossMs(timeMs));
    }

    /** Those of the nodes that answer in time, and say that they should vote. */
    Set<NodeConfig> wantingVotes(Set<NodeConfig> nodes) {
        return Maps.filterValues(ask(List.copyOf(nodes), CompareDisks.newBuilder()), DiskReport::getWantsVote)
                .keySet();
    }

    static CompareDisks.Builder question(DiskStamp stamp) {
        return CompareDisks.newBuilder()
                .setStarting(true)
                .setMetadataEnd(stamp.getMetadataEnd())
                .setMetadataEpoch(stamp.getMetadataEpoch());
    }

    /** The other nodes among those with these broker ids. */
    List<NodeConfig> among(IntStream ids) {
        Set<Integer> wanted = ids.boxed().collect(toSet());
        return roster.nodes().stream()
                .filter(node -> !node.equals(self) && wanted.contains(KafkaLayout.brokerId(node)))
                .toList();
    }

    /** Empty if the node doesn't answer, or has no such copy. */
    Optional<CopyPart> read(NodeConfig node, TopicPartition partition, long from) throws InterruptedException {
        ReadCopy.Builder request = ReadCopy.newBuilder()
                .setTopic(partition.topic())
                .setPartition(partition.partition())
                .setFrom(from);
        try {
            return Optional.of(transport
                    .call(
                            node.guardAddress(),
                            Call.newBuilder().setReadCopy(request).build(),
                            READ_TIMEOUT_MS)
                    .get()
                    .getCopyPart());
        } catch (ExecutionException unavailable) {
            return Optional.empty();
        }
    }

    private Map<NodeConfig, DiskReport> ask(List<NodeConfig> nodes, CompareDisks.Builder question) {
        Map<NodeConfig, DiskReport> reports = new LinkedHashMap<>();
        call(nodes, question).forEach((node, reply) -> {
            DiskReport report = reply.exceptionally(_ -> null).join();
            if (report != null) {
                reports.put(node, report);
            }
        });
        return reports;
    }

    private Map<NodeConfig, CompletableFuture<DiskReport>> call(List<NodeConfig> nodes, CompareDisks.Builder request) {
        Call call =
                Call.newBuilder().setCompareDisks(request.setNode(self.name())).build();
        Map<NodeConfig, CompletableFuture<DiskReport>> replies = new LinkedHashMap<>();
        for (NodeConfig node : nodes) {
            if (!node.equals(self)) {
                replies.put(
                        node,
                        transport
                                .call(node.guardAddress(), call, TIMEOUT_MS)
                                .thenApply(reply -> reply.hasDiskReport() ? reply.getDiskReport() : null));
            }
        }
        return replies;
    }
}
