package dev.tarn.broker;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Ints;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.log.TopicIdentities;
import dev.tarn.proto.ProveEnds;
import dev.tarn.proto.ProvenEnd;
import dev.tarn.proto.ProvenEnds;
import dev.tarn.proto.StreamPartition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells servers, without an append, an offset below which lies all that a partition had saved by some time.
 *
 * <p>A copy that is in sync has every saved record, but a node that is cut off may only believe that it is. So each
 * tick asks the voters where their metadata ends. Whatever was committed before then is on one of any majority. Once this
 * node has read as much as such a majority had, its metadata is as new as that tick. No clocks are compared. Any thread
 * may call.
 */
final class EndProofs {
    private static final int TICKS_KEPT = 16;

    private final KafkaLayout layout;
    private final Map<Integer, Queue<Heard>> heard = new HashMap<>();

    private record Heard(long askedMs, long metadataEnd) {}

    EndProofs(KafkaLayout layout) {
        this.layout = layout;
    }

    /** The time is monotonic, and from before the voter was asked. */
    synchronized void heard(int voterId, long askedMs, long metadataEnd) {
        heard.computeIfAbsent(voterId, _ -> EvictingQueue.create(TICKS_KEPT)).add(new Heard(askedMs, metadataEnd));
    }

    /**
     * Proves the ends of those partitions that are the same in both placements.
     *
     * @param latest no older than {@code placement}, which is the one that the broker has reached
     * @param ends where this node's copies end. They are read after the placements were
     */
    ProvenEnds prove(
            ProveEnds request,
            long arrivedMs,
            Placement placement,
            Placement latest,
            Set<Integer> voters,
            Function<TopicPartition, Optional<Long>> ends) {
        Optional<Long> asOfMs = currentAsOfMs(latest.image().offset() + 1, voters);
        ProvenEnds.Builder reply = ProvenEnds.newBuilder();
        asOfMs.ifPresent(ms -> reply.setFreshMs(ms - arrivedMs));
        for (StreamPartition asked : request.getPartitionsList()) {
            Topic topic = asked.getDatasetId() == 0 ? Topic.CONTROL : Topic.stream(asked.getDatasetId());
            TopicPartition partition = new TopicPartition(layout.name(topic), asked.getPartition());
            ProvenEnd.Builder answer = reply.addEndsBuilder();
            placement
                    .partition(partition)
                    .filter(copy -> asked.getTopicId() == 0 || asked.getTopicId() == TopicIdentities.of(copy.topicId()))
                    .ifPresent(copy -> {
                        answer.addAllCopies(Ints.asList(copy.state().replicas));
                        // Where nothing can be saved, a failing heartbeat must raise the alarm.
                        if (asOfMs.isPresent()
                                && latest.partition(partition).equals(Optional.of(copy))
                                && latest.canSave(copy)
                                && latest.isInSync(copy)) {
                            ends.apply(partition).ifPresent(answer::setEnd);
                        }
                    });
        }
        return reply.build();
    }

    /** The latest time by which nothing was committed past the offset. */
    synchronized Optional<Long> currentAsOfMs(long appliedEnd, Set<Integer> voters) {
        return heard.entrySet().stream()
                .filter(voter -> voters.contains(voter.getKey()))
                .flatMap(voter -> voter.getValue().stream()
                        .filter(tick -> tick.metadataEnd() <= appliedEnd)
                        .map(Heard::askedMs)
                        .max(Long::compare)
                        .stream())
                .sorted(Comparator.reverseOrder())
                .skip(voters.size() / 2)
                .findFirst();
    }
}
