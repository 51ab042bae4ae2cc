package dev.tarn.broker.kafka;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import kafka.server.AbstractFetcherThread;
import kafka.server.FailedPartitions;
import kafka.server.ReplicaFetcherThread;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.server.LeaderEndPoint;
import org.apache.kafka.server.quota.ReplicaQuota;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.Option;

/** Kafka's fetcher, which writes the {@link NewEpoch}s of an answer side by side before it appends any of its records. */
final class FollowerThread extends ReplicaFetcherThread {
    record Exchange(
            Map<TopicPartition, FetchRequest.PartitionData> asked,
            Map<TopicPartition, FetchResponseData.PartitionData> answers) {
        static final Exchange NONE = new Exchange(Map.of(), Map.of());
    }

    interface Source extends LeaderEndPoint {
        /** Gives the last fetch, once. */
        Exchange takeExchange();

        /** Where the thread is to keep its partitions. */
        FollowedPartitions partitions();
    }

    private final Source source;
    private final LogManager logs;
    private final Executor threads;

    FollowerThread(
            String name,
            Source source,
            FailedPartitions failed,
            ReplicaManager manager,
            ReplicaQuota quota,
            Executor threads) {
        super(name, source, manager.config(), failed, manager, quota, "[" + name + "] ");
        Fields.set(AbstractFetcherThread.class, this, "partitionStates", source.partitions());
        this.source = source;
        this.threads = threads;
        logs = manager.logManager();
    }

    @Override
    public String loggerName() {
        return ReplicaFetcherThread.class.getName();
    }

    /** Kafka keeps its lock through the whole answer, so no partition can leave meanwhile. */
    @Override
    public Option<LogAppendInfo> processPartitionData(
            TopicPartition partition, long offset, int leaderEpoch, FetchResponseData.PartitionData answer) {
        writeEpochs(source.takeExchange());
        return super.processPartitionData(partition, offset, leaderEpoch, answer);
    }

    private void writeEpochs(Exchange last) {
        List<CompletableFuture<?>> writes = new ArrayList<>();
        last.answers.forEach((partition, answer) -> {
            FetchRequest.PartitionData asked = last.asked.get(partition);
            if (asked != null && beginsEpoch(asked, answer) && isStillWanted(partition, asked)) {
                logs.getLog(partition)
                        .filter(log -> log.logEndOffset() == asked.fetchOffset)
                        .map(UnifiedLog::leaderEpochCache)
                        .map(epochs -> new NewEpoch(
                                epochs, asked.currentLeaderEpoch.orElseThrow(), asked.fetchOffset, threads))
                        .ifPresent(epoch -> writes.add(epoch.write()));
            }
        });
        CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)).join();
    }

    /** Whether its first batch is the first of the present leader. Kafka deals with all other cases. */
    private static boolean beginsEpoch(FetchRequest.PartitionData asked, FetchResponseData.PartitionData answer) {
        if (asked.lastFetchedEpoch.equals(asked.currentLeaderEpoch)
                || answer.errorCode() != Errors.NONE.code()
                || FetchResponse.isDivergingEpoch(answer)) {
            return false;
        }
        try {
            var first = Iterables.getFirst(FetchResponse.recordsOrFail(answer).batches(), null);
            return first != null
                    && first.baseOffset() == asked.fetchOffset
                    && asked.currentLeaderEpoch.equals(Optional.of(first.partitionLeaderEpoch()))
                    && first.isValid();
        } catch (CorruptRecordException refusedLater) {
            return false;
        }
    }

    private boolean isStillWanted(TopicPartition partition, FetchRequest.PartitionData asked) {
        return fetchState(partition)
                .exists(state -> state.isReadyForFetch()
                        && state.fetchOffset() == asked.fetchOffset
                        && asked.currentLeaderEpoch.equals(Optional.of(state.currentLeaderEpoch())));
    }
}
