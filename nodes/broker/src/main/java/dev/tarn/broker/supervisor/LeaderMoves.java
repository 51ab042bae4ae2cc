package dev.tarn.broker.supervisor;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import dev.tarn.log.KafkaLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.controller.ControllerRequestContext;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;

/** Moves partitions' leaders among their copies that are in sync. No copy moves, and Kafka checks each election. */
record LeaderMoves(Controller controller, MetadataImage image) {
    /** Kafka takes 10,000 changes in a request. The rest are left to the next call. */
    private static final int MOST = 5_000;

    /** To one broker. Each partition saves nothing until that has taken over all of them. */
    static final int RETURNED_AT_ONCE = 64;

    static final ControllerRequestContext CONTEXT =
            new ControllerRequestContext(new RequestHeaderData(), KafkaPrincipal.ANONYMOUS, OptionalLong.empty());

    private record Move(String topic, int partition, PartitionRegistration state, int leader) {
        List<Integer> usualOrder() {
            return Ints.asList(state.replicas);
        }

        List<Integer> leaderFirst() {
            List<Integer> order = new ArrayList<>(usualOrder());
            order.remove(Integer.valueOf(leader));
            order.addFirst(leader);
            return order;
        }
    }

    /** Takes the next step back to the usual leaders, if they are fit. Completes with how many it asked to move. */
    CompletableFuture<Integer> toPreferred(IntPredicate fit) {
        Multiset<Integer> taken = HashMultiset.create();
        List<Move> step = new ArrayList<>();
        for (Move move : moves(state -> IntStream.of(state.replicas[0]).filter(fit))) {
            if (taken.add(move.leader, 1) < RETURNED_AT_ONCE) {
                step.add(move);
            }
        }
        return elect(step);
    }

    /**
     * Kafka can elect only a partition's first replica. So the order is changed for just the election: its controller
     * takes the three requests in turn, and nothing is left to put back when the link is mended.
     */
    CompletableFuture<Integer> to(Set<Integer> brokers) {
        List<Move> moves = moves(state ->
                brokers.contains(state.leader) || state.addingReplicas.length > 0 || state.removingReplicas.length > 0
                        ? IntStream.empty()
                        : IntStream.of(state.replicas).filter(brokers::contains));
        if (moves.isEmpty()) {
            return CompletableFuture.completedFuture(0);
        }
        CompletableFuture<?> reordered = reorder(moves, Move::leaderFirst);
        CompletableFuture<Integer> elected = elect(moves);
        return CompletableFuture.allOf(reordered, reorder(moves, Move::usualOrder))
                .thenCompose(_ -> elected);
    }

    /** Those of pushes come last. */
    private List<Move> moves(Function<PartitionRegistration, IntStream> candidates) {
        List<Move> moves = new ArrayList<>();
        for (TopicImage topic : image.topics().topicsById().values()) {
            topic.partitions()
                    .forEach((partition, state) -> candidates
                            .apply(state)
                            .filter(broker -> broker != state.leader && Ints.contains(state.isr, broker))
                            .findFirst()
                            .ifPresent(broker -> moves.add(new Move(topic.name(), partition, state, broker))));
        }
        moves.sort(Comparator.comparing(move -> KafkaLayout.isBatch(move.topic)));
        return moves.subList(0, Math.min(MOST, moves.size()));
    }

    private CompletableFuture<?> reorder(List<Move> moves, Function<Move, List<Integer>> order) {
        AlterPartitionReassignmentsRequestData request = new AlterPartitionReassignmentsRequestData();
        for (Move move : moves) {
            ReassignablePartition partition = new ReassignablePartition()
                    .setPartitionIndex(move.partition)
                    .setReplicas(order.apply(move));
            request.topics().add(new ReassignableTopic().setName(move.topic).setPartitions(List.of(partition)));
        }
        return controller.alterPartitionReassignments(CONTEXT, request);
    }

    private CompletableFuture<Integer> elect(List<Move> moves) {
        if (moves.isEmpty()) {
            return CompletableFuture.completedFuture(0);
        }
        ElectLeadersRequestData request = new ElectLeadersRequestData().setElectionType(ElectionType.PREFERRED.value);
        for (Move move : moves) {
            if (request.topicPartitions().find(move.topic) == null) {
                request.topicPartitions().add(new ElectLeadersRequestData.TopicPartitions().setTopic(move.topic));
            }
            request.topicPartitions().find(move.topic).partitions().add(move.partition);
        }
        return controller.electLeaders(CONTEXT, request).thenApply(_ -> moves.size());
    }
}
