package dev.tarn.broker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.copy.Tail;
import dev.tarn.broker.kafka.EpochProofs;
import dev.tarn.log.KafkaLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.server.LeaderEndPoint;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * For each copy, the latest epoch whose leader is known to have had all of it. Of two holders that have parted, the one that was
 * confirmed later has all that was saved, even if the other's disk was rolled back. The last record's epoch usually tells. But
 * Kafka also saves records of older epochs, and drops records, so before either the stamp notes the epoch. Any thread may call.
 */
final class Confirmations implements EpochProofs {
    private final Disk disk;

    Confirmations(Disk disk) {
        this.disk = disk;
    }

    /**
     * Whether this copy, at either end of the fetch, must be confirmed before the fetch saves anything. After an ordinary
     * failover it needn't be, since no leader came between the follower's last record and the present one.
     */
    @Override
    public boolean isDue(TopicPartition partition, FetchRequest.PartitionData fetch) {
        int present = fetch.currentLeaderEpoch.orElse(Tail.NO_EPOCH);
        return fetch.lastFetchedEpoch.orElse(present) < present - 1
                && fetch.fetchOffset
                        > disk.inventory().get(partition).map(Held::end).orElse(0L)
                && of(partition) < present
                && KafkaLayout.isGuarded(partition);
    }

    /** For a leader, before it looks at a follower's fetch. */
    @Override
    public void confirmLed(
            Map<TopicPartition, FetchRequest.PartitionData> fetch, BiPredicate<TopicPartition, Integer> leadsIn) {
        Map<TopicPartition, Integer> led = new HashMap<>();
        fetch.forEach((partition, asked) -> {
            if (isDue(partition, asked) && leadsIn.test(partition, presentEpoch(asked))) {
                led.put(partition, presentEpoch(asked));
            }
        });
        confirm(led);
    }

    /**
     * For a follower, before it sends the fetch. A copy that has parted from the leader's saves nothing by that.
     *
     * @return the leader's errors, for the partitions that must be left out
     */
    @Override
    public Map<TopicPartition, Short> confirmWith(
            LeaderEndPoint leader, Map<TopicPartition, FetchRequest.PartitionData> fetch) {
        Map<TopicPartition, OffsetForLeaderPartition> questions = new HashMap<>();
        fetch.forEach((partition, asked) -> {
            if (isDue(partition, asked)) {
                questions.put(
                        partition,
                        new OffsetForLeaderPartition()
                                .setPartition(partition.partition())
                                .setCurrentLeaderEpoch(presentEpoch(asked))
                                .setLeaderEpoch(asked.lastFetchedEpoch.orElseThrow()));
            }
        });
        Map<TopicPartition, EpochEndOffset> ends = leader.fetchEpochEndOffsets(questions);
        Map<TopicPartition, Integer> agreeing = new HashMap<>();
        Map<TopicPartition, Short> failed = new HashMap<>();
        questions.forEach((partition, question) -> {
            EpochEndOffset end = requireNonNull(ends.get(partition));
            if (end.errorCode() != Errors.NONE.code()) {
                failed.put(partition, end.errorCode());
            } else if (end.leaderEpoch() >= question.leaderEpoch()
                    && end.endOffset() >= requireNonNull(fetch.get(partition)).fetchOffset) {
                agreeing.put(partition, question.currentLeaderEpoch());
            }
        });
        confirm(agreeing);
        return failed;
    }

    private static int presentEpoch(FetchRequest.PartitionData fetch) {
        return fetch.currentLeaderEpoch.orElseThrow();
    }

    int of(TopicPartition partition) {
        return disk.stamp().getConfirmedEpochsOrDefault(partition.toString(), Tail.NO_EPOCH);
    }

    /** On disk when it returns. */
    @Override
    public void confirm(Map<TopicPartition, Integer> epochs) {
        Map<TopicPartition, Integer> later = Maps.filterEntries(epochs, copy -> copy.getValue() > of(copy.getKey()));
        if (later.isEmpty()) {
            return;
        }
        try {
            disk.update(stamp -> {
                later.forEach((partition, epoch) -> stamp.putConfirmedEpochs(partition.toString(), epoch));
                return stamp;
            });
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Leaves out the copies that are gone, and those in which a saved record tells as much. */
    Map<String, Integer> stillNeeded(List<UnifiedLog> logs) {
        Map<String, Integer> needed = new HashMap<>();
        if (disk.stamp().getConfirmedEpochsCount() == 0) {
            return needed;
        }
        for (UnifiedLog log : logs) {
            long savedEnd =
                    disk.inventory().get(log.topicPartition()).map(Held::end).orElse(0L);
            int confirmed = of(log.topicPartition());
            if (confirmed != Tail.NO_EPOCH
                    && confirmed
                            > log.leaderEpochCache()
                                    .epochForOffset(savedEnd - 1)
                                    .orElse(Tail.NO_EPOCH)) {
                needed.put(log.topicPartition().toString(), confirmed);
            }
        }
        return needed;
    }
}
