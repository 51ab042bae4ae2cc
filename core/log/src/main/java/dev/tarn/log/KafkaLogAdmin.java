package dev.tarn.log;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import dev.tarn.proto.Members;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.config.NodeConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/** Manages the log's topics. It connects at first use. A call that fails with UNAVAILABLE may have taken effect. */
public final class KafkaLogAdmin implements LogAdmin {
    private static final int SOON_MS = 1_500;

    private final KafkaLayout layout;
    private final KafkaClients clients;
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(task -> LogThreads.daemon("tarn-log-admin", task));
    private volatile @Nullable Admin admin;

    private volatile Members members;

    public KafkaLogAdmin(ClusterConfig cluster) {

        layout = new KafkaLayout(cluster);
        clients = new KafkaClients(cluster);
        members = Memberships.of(cluster);
    }

    @Override
    public void follow(Members recorded) {
        members = recorded;
        clients.logNodes().follow(recorded);
    }

    /** As the members that it follows have them. */
    public List<NodeConfig> logNodes() {
        return clients.logNodes().get();
    }

    @Override
    public CompletableFuture<Void> checkMembers(Members proposed) {
        return run(kafka -> new KafkaSurvey(kafka, proposed).checkComplete());
    }

    @Override
    public CompletableFuture<Long> create(Topic topic, int partitions) {
        return create(topic, partitions, "");
    }

    @Override
    public CompletableFuture<Long> create(Topic topic, int partitions, String leadingRegion) {
        if (partitions < 1 || partitions > Limits.PARTITIONS) {
            return CompletableFuture.failedFuture(new TarnException(
                    ErrorCode.INVALID, "A log needs 1 to " + Limits.PARTITIONS + " partitions, not " + partitions));
        }
        return withTopics(topics -> topics.create(topic, partitions, leadingRegion));
    }

    @Override
    public CompletableFuture<Optional<TopicStatus>> describe(Topic topic) {
        return withTopics(topics -> topics.describe(topic));
    }

    @Override
    public CompletableFuture<Void> leadFrom(Topic topic, String region) {
        return withTopics(topics -> topics.leadFrom(topic, region));
    }

    @Override
    public CompletableFuture<Void> repair(Topic topic) {
        return withTopics(topics -> topics.repair(topic));
    }

    @Override
    public CompletableFuture<Void> checkChange(Members next) {
        return run(kafka -> new KafkaSurvey(kafka, members).checkChange(next));
    }

    @Override
    public CompletableFuture<Boolean> hasReached(Members goal, Set<Topic> topics) {
        return run(kafka -> {
            KafkaSurvey survey = new KafkaSurvey(kafka, goal);
            return survey.brokers()
                    .thenCompose(brokers -> survey.hasAllMembers(brokers)
                            .thenCompose(complete -> complete
                                    ? new KafkaTopics(kafka, layout, brokers).areInPlace(topics)
                                    : CompletableFuture.completedFuture(false)));
        });
    }

    @Override
    public CompletableFuture<List<BrokerDisk>> disks() {
        return run(kafka -> new KafkaSurvey(kafka, members).disks()).exceptionally(failure -> List.of());
    }

    private <T> CompletableFuture<T> withTopics(Function<KafkaTopics, CompletableFuture<T>> request) {
        return run(kafka -> new KafkaSurvey(kafka, members)
                .brokers()
                .thenCompose(brokers -> request.apply(new KafkaTopics(kafka, layout, brokers))));
    }

    @Override
    public CompletableFuture<Void> delete(Topic topic) {
        return run(kafka -> KafkaTopics.unless(
                        UnknownTopicOrPartitionException.class,
                        kafka.deleteTopics(List.of(layout.name(topic))).all())
                .thenAccept(unused -> {}));
    }

    @Override
    public CompletableFuture<Set<Topic>> topics() {
        return call(kafka -> kafka.listTopics().names())
                .thenApply(names -> names.stream()
                        .sorted()
                        .flatMap(name -> layout.parse(name).stream())
                        .collect(ImmutableSet.toImmutableSet()));
    }

    @Override
    public CompletableFuture<List<Long>> startOffsets(Topic topic, int partitions) {
        return offsets(topic, partitions, OffsetSpec.earliest());
    }

    @Override
    public CompletableFuture<List<Long>> endOffsets(Topic topic, int partitions) {
        return offsets(topic, partitions, OffsetSpec.latest());
    }

    @Override
    public CompletableFuture<List<Long>> knownEnds(Topic topic, int partitions) {
        return knownOffsets(topic, partitions, OffsetSpec.latest());
    }

    @Override
    public CompletableFuture<List<Long>> currentEnds(Topic topic, List<Integer> partitions, Topic newer) {
        return new CurrentEnds(clients, layout.name(topic), layout.name(newer)).find(partitions);
    }

    @Override
    public CompletableFuture<List<Long>> offsetsAt(Topic topic, List<Long> ends, long timeMs) {
        KafkaTimeSearch search = new KafkaTimeSearch(clients, layout.name(topic), timeMs);
        // Negative times have special meanings in Kafka's protocol. The search needs no guess.
        CompletableFuture<List<Long>> guesses =
                knownOffsets(topic, ends.size(), OffsetSpec.forTimestamp(Math.max(0, timeMs)));
        return startOffsets(topic, ends.size())
                .thenCompose(starts -> guesses.thenCompose(guessed -> search.run(starts, ends, guessed)));
    }

    private CompletableFuture<List<Long>> offsets(Topic topic, int count, OffsetSpec spec) {
        return run(kafka -> StreamMarks.all(
                listOffsets(kafka, topic, count, spec, new ListOffsetsOptions(), ListOffsetsResultInfo::offset)));
    }

    private CompletableFuture<List<Long>> knownOffsets(Topic topic, int count, OffsetSpec spec) {
        return known(topic, count, spec, SOON_MS, ListOffsetsResultInfo::offset);
    }

    private CompletableFuture<List<Long>> known(
            Topic topic, int count, OffsetSpec spec, int patienceMs, Function<ListOffsetsResultInfo, Long> figure) {
        ListOffsetsOptions soon = new ListOffsetsOptions().timeoutMs(patienceMs);
        return run(kafka -> StreamMarks.all(listOffsets(kafka, topic, count, spec, soon, figure).stream()
                .map(offset -> offset.exceptionally(failure -> -1L))
                .toList()));
    }

    private List<CompletableFuture<Long>> listOffsets(
            Admin kafka,
            Topic topic,
            int count,
            OffsetSpec spec,
            ListOffsetsOptions options,
            Function<ListOffsetsResultInfo, Long> figure) {
        String name = layout.name(topic);
        List<TopicPartition> partitions = IntStream.range(0, count)
                .mapToObj(partition -> new TopicPartition(name, partition))
                .toList();
        ListOffsetsResult result = kafka.listOffsets(Maps.toMap(partitions, unused -> spec), options);
        return partitions.stream()
                .map(partition ->
                        KafkaTopics.future(result.partitionResult(partition)).thenApply(figure))
                .toList();
    }

    @Override
    public CompletableFuture<Void> trim(Topic topic, List<Long> offsets) {
        String name = layout.name(topic);
        Map<TopicPartition, RecordsToDelete> request = new HashMap<>();
        for (int partition = 0; partition < offsets.size(); partition++) {
            // Kafka takes -1 to mean everything.
            if (offsets.get(partition) > 0) {
                request.put(new TopicPartition(name, partition), RecordsToDelete.beforeOffset(offsets.get(partition)));
            }
        }
        return call(kafka -> kafka.deleteRecords(request).all());
    }

    private <T> CompletableFuture<T> call(Function<Admin, KafkaFuture<T>> request) {
        return run(request.andThen(KafkaFuture::toCompletionStage));
    }

    private <T> CompletableFuture<T> run(Function<Admin, CompletionStage<T>> request) {
        try {
            return CompletableFuture.supplyAsync(() -> request.apply(connect()), thread)
                    .thenCompose(answer -> answer)
                    .exceptionally(failure -> {
                        throw translate(failure);
                    });
        } catch (RejectedExecutionException closed) {
            return CompletableFuture.failedFuture(KafkaLog.closedError());
        }
    }

    private Admin connect() {
        Admin connected = admin;
        if (connected == null) {
            connected = clients.admin();
            admin = connected;
        }
        return clients.refresh(connected);
    }

    static TarnException translate(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof TarnException known) {
            return known;
        }
        if (cause instanceof PolicyViolationException refusal
                && String.valueOf(refusal.getMessage()).startsWith(KafkaLayout.TOO_MANY_PARTITIONS)) {
            return new TarnException(ErrorCode.TOO_LARGE, String.valueOf(refusal.getMessage()), cause);
        }
        ErrorCode code = ErrorCode.UNAVAILABLE;
        if (cause instanceof AuthenticationException) {
            code = ErrorCode.UNAUTHENTICATED;
        } else if (cause instanceof AuthorizationException) {
            code = ErrorCode.FORBIDDEN;
        } else if (cause instanceof OffsetOutOfRangeException
                || cause instanceof UnsupportedVersionException
                || cause instanceof PolicyViolationException) {
            code = ErrorCode.INVALID;
        }
        return new TarnException(code, "A request to the log failed: " + cause, cause);
    }

    @Override
    public synchronized void close() {
        if (!thread.isShutdown()) {
            thread.execute(() -> {
                Admin connected = admin;
                if (connected != null) {
                    connected.close(Duration.ZERO);
                }
            });
            thread.shutdown();
        }
    }
}
