package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** A topic of the user's own Kafka cluster. */
final class SourceTopic implements Compaction.Source, MessageDecoder.Neighbours, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final int NEIGHBOURS = 500;
    /** Kafka bounds a poll's bytes only as they are packed, and each message may unpack to 16 MiB. */
    private static final int MESSAGES_PER_POLL = 8;

    private static final Compaction.Keeps KAFKAS_DEFAULTS =
            new Compaction.Keeps(true, Duration.ofDays(1).toMillis(), true);

    private final String topic;
    private final Map<String, Object> settings = new HashMap<>();
    private final Admin admin;
    private final Supplier<Uuid> id = Suppliers.memoize(() -> describe().topicId());
    private final Supplier<Compaction.Keeps> keeps =
            Suppliers.memoizeWithExpiration(this::askKeeps, Duration.ofMinutes(1));
    private @Nullable StoredBatches batches;

    SourceTopic(String topic, String defaultGroup, Map<String, String> given) {
        this.topic = topic;
        settings.put(ConsumerConfig.GROUP_ID_CONFIG, defaultGroup);
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        settings.put(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 10_000);
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.putAll(given);
        // The feed's safety rests on these.
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MESSAGES_PER_POLL);
        settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        settings.put(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "classic");
        settings.put(ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG, RangeAssignor.class.getName());
        // Plug-ins for security read settings that Kafka itself doesn't know.
        admin = Admin.create(Maps.filterKeys(
                settings,
                name -> AdminClientConfig.configNames().contains(name)
                        || !ConsumerConfig.configNames().contains(name)));
    }

    /** Differs between clusters and topics, and for a topic that is made again. */
    String sourceName() {
        return shortName("");
    }

    /** Differs between groups too. */
    String feedName() {
        return feedName(String.valueOf(settings.get(ConsumerConfig.GROUP_ID_CONFIG)));
    }

    String feedName(String group) {
        return shortName("/" + group);
    }

    private String shortName(String ending) {
        String all = ask(admin.describeCluster().clusterId()) + "/" + topic + "/" + id() + ending;
        return Long.toUnsignedString(KeyHash.of(all.getBytes(UTF_8)), Character.MAX_RADIX);
    }

    /** As it was when first asked. */
    String id() {
        return id.get().toString();
    }

    /** How many there are now, by a broker's word and not the consumer's cache. Throws if the topic has another id. */
    int currentPartitions() {
        TopicDescription now = describe();
        if (!now.topicId().equals(id.get())) {
            throw deleted();
        }
        return now.partitions().size();
    }

    /** The offset that the partition's next message will get. */
    long end(int partition) {
        TopicPartition source = new TopicPartition(topic, partition);
        return ask(admin.listOffsets(Map.of(source, OffsetSpec.latest())).partitionResult(source))
                .offset();
    }

    /** The same for each partition. */
    List<Long> ends() {
        return offsets(first(currentPartitions()), OffsetSpec.latest());
    }

    /** Any thread may ask. */
    FeedLag.Standing standing() {
        List<TopicPartition> sources = first(currentPartitions());
        // What an open transaction holds back is no backlog.
        IsolationLevel level =
                IsolationLevel.valueOf(String.valueOf(settings.get(ConsumerConfig.ISOLATION_LEVEL_CONFIG))
                        .strip()
                        .toUpperCase(Locale.ROOT));
        long askedMs = System.currentTimeMillis();
        return new FeedLag.Standing(
                topic,
                offsets(sources, OffsetSpec.earliest()),
                offsets(sources, OffsetSpec.latest(), level),
                offsets(String.valueOf(settings.get(ConsumerConfig.GROUP_ID_CONFIG))),
                askedMs);
    }

    boolean exists() {
        return ask(admin.listTopics().names()).contains(topic);
    }

    /** The groups that have offsets in the topic, of those with such names that this user may see. */
    List<String> groups(Pattern names) {
        return ask(admin.listGroups().valid()).stream()
                .map(GroupListing::groupId)
                .filter(names.asMatchPredicate())
                .filter(group -> !offsets(group).isEmpty())
                .toList();
    }

    private Map<TopicPartition, OffsetAndMetadata> offsets(String group) {
        return Maps.filterEntries(
                ask(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()),
                offset -> offset.getKey().topic().equals(topic) && offset.getValue() != null);
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        if (batches != null) {
            batches.close();
        }
    }

    Consumer<byte[], byte[]> newConsumer() {
        return newConsumer(settings);
    }

    List<TopicPartition> partitions(Consumer<byte[], byte[]> consumer) {
        List<TopicPartition> partitions = consumer.partitionsFor(topic, PATIENCE).stream()
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList();
        if (partitions.isEmpty()) {
            throw new TarnException(ErrorCode.NOT_FOUND, "There is no topic named " + topic);
        }
        return partitions;
    }

    /** Shows the messages just before and after one, without joining the group. */
    @Override
    public void accept(
            ConsumerRecord<byte[], byte[]> message,
            java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
        forEach(
                new TopicPartition(topic, message.partition()),
                Math.max(0, message.offset() - NEIGHBOURS),
                message.offset() + NEIGHBOURS,
                action);
    }

    @Override
    public void atEnds(java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
        List<TopicPartition> sources = first(currentPartitions());
        for (OffsetSpec which : List.of(OffsetSpec.latest(), OffsetSpec.earliest())) {
            List<Long> ends = offsets(sources, which);
            var _ = read(
                    sources,
                    Lists.transform(ends, end -> end - NEIGHBOURS),
                    Lists.transform(ends, end -> end + NEIGHBOURS),
                    all(action));
        }
    }

    private static Predicate<ConsumerRecord<byte[], byte[]>> all(
            java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
        return message -> {
            action.accept(message);
            return true;
        };
    }

    /** Shows those in {@code [from, to)}. */
    void forEach(
            TopicPartition source,
            long from,
            long to,
            java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> action) {
        var _ = read(List.of(source), List.of(from), List.of(to), all(action));
    }

    /** See {@link Backlog.Reader#read}. */
    List<Long> readAll(List<Long> from, List<Long> to, Predicate<ConsumerRecord<byte[], byte[]>> reader) {
        return read(first(from.size()), from, to, reader);
    }

    /** See {@link Backlog.Reader#offsetsAt}. */
    List<Long> offsetsAt(long timeMs, int partitions) {
        return Lists.transform(
                offsets(first(partitions), OffsetSpec.forTimestamp(timeMs)),
                offset -> offset < 0 ? Long.MAX_VALUE : offset);
    }

    private List<Long> offsets(List<TopicPartition> sources, OffsetSpec which) {
        return offsets(sources, which, IsolationLevel.READ_UNCOMMITTED);
    }

    private List<Long> offsets(List<TopicPartition> sources, OffsetSpec which, IsolationLevel level) {
        var found = ask(admin.listOffsets(Maps.toMap(sources, _ -> which), new ListOffsetsOptions(level))
                .all());
        return sources.stream()
                .map(source -> requireNonNull(found.get(source)).offset())
                .toList();
    }

    private List<TopicPartition> first(int partitions) {
        return IntStream.range(0, partitions)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
    }

    private List<Long> read(
            List<TopicPartition> sources,
            List<Long> from,
            List<Long> to,
            Predicate<ConsumerRecord<byte[], byte[]>> reader) {
        Map<String, Object> alone = new HashMap<>(settings);
        alone.keySet().removeAll(List.of(ConsumerConfig.GROUP_ID_CONFIG, ConsumerConfig.GROUP_INSTANCE_ID_CONFIG));
        alone.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        // Closing waits for the last fetch.
        alone.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
        try (Consumer<byte[], byte[]> consumer = newConsumer(alone)) {
            consumer.assign(sources);
            Map<TopicPartition, Long> beginnings = consumer.beginningOffsets(sources);
            Map<TopicPartition, Long> ends = new HashMap<>(consumer.endOffsets(sources));
            for (int i = 0; i < sources.size(); i++) {
                TopicPartition source = sources.get(i);
                ends.merge(source, to.get(i), Math::min);
                consumer.seek(source, Math.max(from.get(i), beginnings.getOrDefault(source, 0L)));
            }
            readTo(consumer, ends, reader);
            return sources.stream().map(source -> ends.getOrDefault(source, 0L)).toList();
        }
    }

    private static void readTo(
            Consumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> ends,
            Predicate<ConsumerRecord<byte[], byte[]>> reader) {
        Set<TopicPartition> open = new HashSet<>(ends.keySet());
        for (Set<TopicPartition> moved = ends.keySet(); ; ) {
            List<TopicPartition> done = moved.stream()
                    .filter(source -> consumer.position(source) >= ends.getOrDefault(source, 0L))
                    .toList();
            consumer.pause(done);
            done.forEach(open::remove);
            if (open.isEmpty()) {
                return;
            }
            ConsumerRecords<byte[], byte[]> messages = consumer.poll(PATIENCE);
            for (ConsumerRecord<byte[], byte[]> message : messages) {
                if (message.offset() < ends.getOrDefault(new TopicPartition(message.topic(), message.partition()), 0L)
                        && !reader.test(message)) {
                    return;
                }
            }
            moved = messages.nextOffsets().keySet();
            if (moved.isEmpty()) {
                throw new TimeoutException("The messages of " + open + " did not arrive");
            }
        }
    }

    @Override
    public boolean hasAll(TopicPartition source, long from, long to) {
        var _ = currentPartitions();
        Node leader = describe().partitions().get(source.partition()).leader();
        if (leader == null || leader.isEmpty()) {
            throw new TimeoutException(source + " has no leader");
        }
        if (batches == null) {
            batches = new StoredBatches(new ConsumerConfig(ConsumerConfig.appendDeserializerToConfig(
                    settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())));
        }
        return batches.hasAll(leader, id.get(), source, from, to);
    }

    @Override
    public long timeBefore(TopicPartition source, long offset) {
        AtomicLong timeMs = new AtomicLong(Long.MIN_VALUE);
        for (long to = offset, width = NEIGHBOURS; to > 0 && timeMs.get() == Long.MIN_VALUE; to -= width, width *= 8) {
            forEach(source, Math.max(0, to - width), to, message -> timeMs.set(message.timestamp()));
        }
        return Math.max(0, timeMs.get());
    }

    @Override
    public Compaction.Keeps keeps() {
        return keeps.get();
    }

    private Compaction.Keeps askKeeps() {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try {
            Config config = ask(
                    admin.describeConfigs(List.of(resource)).all().thenApply(all -> requireNonNull(all.get(resource))));
            return config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value().contains(TopicConfig.CLEANUP_POLICY_COMPACT)
                    ? new Compaction.Keeps(
                            true,
                            Long.parseLong(config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG)
                                    .value()),
                            false)
                    : Compaction.Keeps.ALL;
        } catch (AuthorizationException | UnsupportedVersionException | InvalidRequestException e) {
            return KAFKAS_DEFAULTS;
        }
    }

    private TopicDescription describe() {
        try {
            return requireNonNull(
                    ask(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic));
        } catch (UnknownTopicOrPartitionException e) {
            throw deleted();
        }
    }

    private TarnException deleted() {
        return new TarnException(
                ErrorCode.CONFLICT,
                "Topic " + topic + " was deleted, with any messages that were still unread. To read a new one of its"
                        + " name, start again with --from-beginning");
    }

    private static <T> T ask(KafkaFuture<T> answer) {
        try {
            return answer.toCompletionStage().toCompletableFuture().join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof KafkaException known ? known : e;
        }
    }

    private static Consumer<byte[], byte[]> newConsumer(Map<String, Object> settings) {
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
}
