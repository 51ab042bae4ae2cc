package dev.tarn.log;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ExistingKafka;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/** Manages the log's topics. It connects at first use. A call that fails with UNAVAILABLE may have taken effect. */
public final class KafkaLogAdmin implements LogAdmin {
    /** Kafka refuses to create more than 10,000 in one request. */
    private static final int PARTITIONS_PER_REQUEST = 4096;

    private final ClusterConfig cluster;
    private final KafkaLayout layout;
    private final KafkaClients clients;
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(task -> Threads.daemon("tarn-log-admin", task));
    private volatile @Nullable Admin admin;
    private volatile boolean settingsChecked;

    public KafkaLogAdmin(ClusterConfig cluster) {
        this.cluster = cluster;
        layout = new KafkaLayout(cluster);
        clients = new KafkaClients(cluster);
    }

    @Override
    public CompletableFuture<Void> create(Topic topic, int partitions) {
        return create(topic, partitions, "");
    }

    @Override
    public CompletableFuture<Void> create(Topic topic, int partitions, String leadingRegion) {
        if (partitions < 1 || partitions > Limits.PARTITIONS) {
            return CompletableFuture.failedFuture(new TarnException(
                    ErrorCode.INVALID, "A log needs 1 to " + Limits.PARTITIONS + " partitions, not " + partitions));
        }
        int leading = layout.regionsWithCopies().indexOf(leadingRegion);
        return brokers()
                .thenCompose(brokers -> create(
                        partition -> KafkaLayout.replicas(brokers, topic, partition, leading), topic, partitions));
    }

    /** Fails with INVALID if the log is an existing Kafka on which the promises wouldn't hold. */
    public CompletableFuture<?> check() {
        return brokers();
    }

    /** Their ids by region. An existing Kafka is asked each time, and its settings are checked until they pass. */
    private CompletableFuture<List<List<Integer>>> brokers() {
        ExistingKafka existing = cluster.kafka();
        if (existing == null) {
            return CompletableFuture.completedFuture(layout.brokerIdsByRegion());
        }
        return run(kafka -> {
            KafkaSurvey survey = new KafkaSurvey(kafka, existing, cluster.regions(), layout);
            return settingsChecked
                    ? survey.brokersByRegion()
                    : survey.checkSettings()
                            .thenRun(() -> settingsChecked = true)
                            .thenCompose(unused -> survey.brokersByRegion());
        });
    }

    private CompletableFuture<Void> create(Function<Integer, List<Integer>> replicas, Topic topic, int partitions) {
        List<List<Integer>> steps =
                Lists.partition(IntStream.range(0, partitions).boxed().toList(), PARTITIONS_PER_REQUEST);
        CompletableFuture<Void> done = createFirst(replicas, topic, steps.get(0));
        for (List<Integer> step : steps.subList(1, steps.size())) {
            done = done.thenCompose(unused -> grow(replicas, topic, step));
        }
        return done;
    }

    private CompletableFuture<Void> createFirst(
            Function<Integer, List<Integer>> replicas, Topic topic, List<Integer> partitions) {
        Map<Integer, List<Integer>> assignment =
                partitions.stream().collect(Collectors.toMap(partition -> partition, replicas));
        NewTopic request = new NewTopic(layout.name(topic), assignment).configs(layout.topicSettings(topic));
        return change(kafka -> kafka.createTopics(List.of(request)).all(), TopicExistsException.class);
    }

    private CompletableFuture<Void> grow(
            Function<Integer, List<Integer>> replicas, Topic topic, List<Integer> partitions) {
        NewPartitions request = NewPartitions.increaseTo(
                partitions.get(0) + partitions.size(),
                partitions.stream().map(replicas).toList());
        return change(
                kafka -> kafka.createPartitions(Map.of(layout.name(topic), request))
                        .all(),
                InvalidPartitionsException.class);
    }

    @Override
    public CompletableFuture<Void> delete(Topic topic) {
        return change(
                kafka -> kafka.deleteTopics(List.of(layout.name(topic))).all(), UnknownTopicOrPartitionException.class);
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
    public CompletableFuture<List<Long>> offsetsAt(Topic topic, int partitions, long timeMs) {
        // Negative times have special meanings in Kafka's protocol.
        OffsetSpec time = OffsetSpec.forTimestamp(Math.max(0, timeMs));
        KafkaTimeSearch search = new KafkaTimeSearch(clients, layout.name(topic), timeMs);
        CompletableFuture<List<Long>> starts = startOffsets(topic, partitions);
        // The search needs no guess, and a damaged index may give none.
        CompletableFuture<List<Long>> guesses =
                offsets(topic, partitions, time).exceptionally(failure -> Collections.nCopies(partitions, -1L));
        return endOffsets(topic, partitions)
                .thenCompose(ends ->
                        starts.thenCompose(first -> guesses.thenCompose(guessed -> search.run(first, ends, guessed))));
    }

    private CompletableFuture<List<Long>> offsets(Topic topic, int count, OffsetSpec spec) {
        String name = layout.name(topic);
        List<TopicPartition> partitions = IntStream.range(0, count)
                .mapToObj(partition -> new TopicPartition(name, partition))
                .toList();
        return call(kafka -> kafka.listOffsets(Maps.toMap(partitions, unused -> spec))
                        .all())
                .thenApply(found -> partitions.stream()
                        .map(partition ->
                                Objects.requireNonNull(found.get(partition)).offset())
                        .toList());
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

    /** A change that Kafka refuses with {@code alreadyDone} has been made before. */
    private CompletableFuture<Void> change(
            Function<Admin, KafkaFuture<Void>> request, Class<? extends Exception> alreadyDone) {
        return call(request).exceptionally(failure -> {
            TarnException known = TarnException.from(failure);
            if (alreadyDone.isInstance(known.getCause())) {
                return null;
            }
            throw known;
        });
    }

    private <T> CompletableFuture<T> call(Function<Admin, KafkaFuture<T>> request) {
        return run(request.andThen(KafkaFuture::toCompletionStage));
    }

    private <T> CompletableFuture<T> run(Function<Admin, CompletionStage<T>> request) {
        try {
            return CompletableFuture.supplyAsync(() -> request.apply(connect()), thread)
                    .thenCompose(answer -> answer)
                    .exceptionally(failure -> {
                        throw translate(failure instanceof CompletionException ? failure.getCause() : failure);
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
        return connected;
    }

    static TarnException translate(@Nullable Throwable cause) {
        if (cause instanceof TarnException known) {
            return known;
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
