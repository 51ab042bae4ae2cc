package dev.tarn.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Makes topics with the copies and settings that Saved rests on, checks that they still have them, and repairs them. */
record KafkaTopics(Admin admin, KafkaLayout layout, Brokers brokers) {
    /** Kafka refuses to create more than 10,000 in one request. */
    private static final int PARTITIONS_PER_REQUEST = 4096;

    /** Of the whole log. They are copied through the same connections as live writes. */
    private static final int MOVES_AT_ONCE = 4;

    CompletableFuture<Long> create(Topic topic, int partitions, String leadingRegion) {
        if (brokers.regions().size() < brokers.fewestRegions()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Log nodes have started only in " + brokers.regions());
        }
        List<List<Integer>> placed = IntStream.range(0, partitions)
                .mapToObj(partition -> brokers.repair(topic, partition, brokers.place(topic, partition, leadingRegion)))
                .toList();
        List<List<Integer>> copies = isKeptEven(topic) ? brokers.balance(placed) : placed;
        String name = layout.name(topic);
        Map<Integer, List<Integer>> first = IntStream.range(0, Math.min(partitions, PARTITIONS_PER_REQUEST))
                .boxed()
                .collect(Collectors.toMap(partition -> partition, copies::get));
        CompletableFuture<Long> identity = unless(
                        TopicExistsException.class,
                        admin.createTopics(List.of(new NewTopic(name, first)
                                        .configs(
                                                KafkaLayout.topicSettings(topic, brokers.inSyncNeeded(topic, copies)))))
                                .topicId(name))
                .thenCompose(made -> made.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> description(topic).thenApply(TopicDescription::topicId)))
                .thenApply(TopicIdentities::of);
        for (int from = first.size(); from < partitions; from += PARTITIONS_PER_REQUEST) {
            int to = Math.min(partitions, from + PARTITIONS_PER_REQUEST);
            NewPartitions more = NewPartitions.increaseTo(to, copies.subList(from, to));
            identity = identity.thenCompose(id -> unless(
                            InvalidPartitionsException.class,
                            admin.createPartitions(Map.of(name, more)).all())
                    .thenApply(grown -> id));
        }
        return identity;
    }

    /** A push's topic is soon deleted. */
    private static boolean isKeptEven(Topic topic) {
        return topic.kind() == Topic.Kind.STREAM;
    }

    CompletableFuture<Optional<TopicStatus>> describe(Topic topic) {
        String name = layout.name(topic);
        return unless(
                        UnknownTopicOrPartitionException.class,
                        admin.describeTopics(List.of(name)).allTopicNames())
                .thenCompose(found -> found.isEmpty()
                        ? confirmAbsent(topic)
                        : config(topic)
                                .thenApply(config -> Optional.of(status(
                                        topic,
                                        Objects.requireNonNull(found.get().get(name)),
                                        config))));
    }

    /** A broker's metadata may be behind. Only Kafka's controller knows, and it tells one who asks to make the topic. */
    private CompletableFuture<Optional<TopicStatus>> confirmAbsent(Topic topic) {
        NewTopic rehearsal = new NewTopic(layout.name(topic), 1, (short) 1);
        return unless(
                        TopicExistsException.class,
                        admin.createTopics(List.of(rehearsal), new CreateTopicsOptions().validateOnly(true))
                                .all()
                                .thenApply(valid -> true))
                .thenApply(absent -> {
                    if (absent.isEmpty()) {
                        throw new TarnException(ErrorCode.UNAVAILABLE, "A broker has not heard of " + rehearsal.name());
                    }
                    return Optional.empty();
                });
    }

    private TopicStatus status(Topic topic, TopicDescription found, Config config) {
        List<ConfigEntry> wrong = wrongSettings(topic, found, Map.of(), config);
        Optional<String> danger = found.partitions().stream()
                .filter(partition -> !brokers.safe(replicas(partition)))
                .findFirst()
                .map(partition -> "Partition " + partition.partition() + " of Kafka's topic " + found.name()
                        + " has no copy in " + String.join(" or ", brokers.regionsWithout(replicas(partition))))
                .or(() -> wrong.stream()
                        .filter(wanted -> !followsTheCopies(wanted, config))
                        .findFirst()
                        .map(wanted -> "Kafka's topic " + found.name() + " has " + wanted.name() + "="
                                + value(config, wanted.name()) + " in place of " + wanted.value()));
        return new TopicStatus(
                TopicIdentities.of(found.topicId()),
                found.partitions().size(),
                danger,
                isMisplaced(topic, found) || wrong.stream().anyMatch(wanted -> followsTheCopies(wanted, config)),
                replicas(found).stream()
                        .map(replicas -> brokers.racks().getOrDefault(replicas.get(0), ""))
                        .collect(Collectors.toSet()));
    }

    private static String value(Config config, String setting) {
        ConfigEntry entry = config.get(setting);
        return entry == null || entry.value() == null ? "nothing" : entry.value();
    }

    /** The minimum changes as regions come and go, and is no danger while it outlasts the loss of one. */
    private boolean followsTheCopies(ConfigEntry wanted, Config actual) {
        return wanted.name().equals(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG)
                && Objects.requireNonNullElse(Ints.tryParse(value(actual, wanted.name())), 0)
                        > brokers.fewestRegions() / 2;
    }

    /** A partition that moves has its old and its new copy for the while. */
    private boolean moving(Topic topic, TopicDescription found) {
        return found.partitions().stream()
                .anyMatch(partition ->
                        partition.replicas().size() > brokers.regions().size() * brokers.copiesPerRegion(topic));
    }

    /** Settings first: the minimum must fall before copies are dropped. */
    CompletableFuture<Void> repair(Topic topic) {
        return description(topic)
                .thenCompose(found -> running()
                        .thenCompose(running -> repairSettings(topic, found, running)
                                .thenCompose(set -> repairCopies(topic, found, running))));
    }

    /** Puts the region's copy first, where the log nodes' supervisor then elects it. Partitions that move are left for later. */
    CompletableFuture<Void> leadFrom(Topic topic, String region) {
        return description(topic)
                .thenCompose(found -> running().thenCompose(running -> {
                    Map<TopicPartition, Optional<NewPartitionReassignment>> changes = new HashMap<>();
                    for (TopicPartitionInfo now : found.partitions()) {
                        TopicPartition partition = new TopicPartition(found.name(), now.partition());
                        List<Integer> wanted = brokers.ledFrom(region, topic, now.partition(), replicas(now));
                        if (changes.size() < PARTITIONS_PER_REQUEST
                                && !running.containsKey(partition)
                                && !wanted.equals(replicas(now))
                                && brokers.safe(wanted)
                                && ids(now.isr()).containsAll(wanted)) {
                            changes.put(partition, Optional.of(new NewPartitionReassignment(wanted)));
                        }
                    }
                    return future(admin.alterPartitionReassignments(changes).all());
                }));
    }

    /** Whether no copy of these topics is on its way, or has yet to move. One that is gone has none. */
    CompletableFuture<Boolean> areInPlace(Set<Topic> topics) {
        return running().thenCompose(running -> {
            if (!running.isEmpty()) {
                return completedFuture(false);
            }
            var described = admin.describeTopics(
                            topics.stream().map(layout::name).toList())
                    .topicNameValues();
            return StreamMarks.all(topics.stream()
                            .map(topic -> unless(
                                            UnknownTopicOrPartitionException.class,
                                            Objects.requireNonNull(described.get(layout.name(topic))))
                                    .thenApply(found -> found.filter(there -> isMisplaced(topic, there))
                                            .isEmpty()))
                            .toList())
                    .thenApply(inPlace -> !inPlace.contains(false));
        });
    }

    private boolean isMisplaced(Topic topic, TopicDescription found) {
        return !wanted(topic, found).equals(replicas(found)) || moving(topic, found);
    }

    /** The moves of this cluster's partitions. */
    private CompletableFuture<Map<TopicPartition, PartitionReassignment>> running() {
        return future(admin.listPartitionReassignments().reassignments())
                .thenApply(all -> Maps.filterKeys(
                        all, partition -> layout.parse(partition.topic()).isPresent()));
    }

    private CompletableFuture<Void> repairSettings(
            Topic topic, TopicDescription found, Map<TopicPartition, PartitionReassignment> running) {
        return config(topic).thenCompose(config -> {
            List<AlterConfigOp> changes = wrongSettings(topic, found, running, config).stream()
                    .map(wanted -> new AlterConfigOp(wanted, AlterConfigOp.OpType.SET))
                    .toList();
            return changes.isEmpty()
                    ? completedFuture(null)
                    : future(admin.incrementalAlterConfigs(Map.of(resource(topic), changes))
                            .all());
        });
    }

    private CompletableFuture<Void> repairCopies(
            Topic topic, TopicDescription found, Map<TopicPartition, PartitionReassignment> running) {
        Moves moves = new Moves(brokers);
        long free = MOVES_AT_ONCE
                - running.values().stream().filter(moves::isCopying).count();
        List<List<Integer>> wanted = wanted(topic, found);
        Map<TopicPartition, Optional<NewPartitionReassignment>> changes = new HashMap<>();
        for (TopicPartitionInfo now : found.partitions()) {
            TopicPartition partition = new TopicPartition(found.name(), now.partition());
            PartitionReassignment move = running.get(partition);
            if (move != null) {
                if (moves.isAbandoned(move)) {
                    changes.put(partition, Optional.empty());
                }
            } else if (changes.size() < free && !wanted.get(now.partition()).equals(replicas(now))) {
                moves.next(replicas(now), ids(now.isr()), wanted.get(now.partition()))
                        .ifPresent(next -> changes.put(partition, Optional.of(new NewPartitionReassignment(next))));
            }
        }
        return future(admin.alterPartitionReassignments(changes).all());
    }

    /** Where each partition's copies belong. */
    private List<List<Integer>> wanted(Topic topic, TopicDescription found) {
        List<List<Integer>> now = replicas(found);
        List<List<Integer>> wanted = IntStream.range(0, now.size())
                .mapToObj(partition -> brokers.repair(topic, partition, now.get(partition)))
                .toList();
        boolean settled = wanted.equals(now)
                && now.stream()
                        .allMatch(
                                replicas -> replicas.size() == brokers.regions().size());
        return settled && isKeptEven(topic) ? brokers.balance(now) : wanted;
    }

    private static List<List<Integer>> replicas(TopicDescription found) {
        return found.partitions().stream().map(KafkaTopics::replicas).toList();
    }

    private static List<Integer> replicas(TopicPartitionInfo partition) {
        return ids(partition.replicas());
    }

    private static List<Integer> ids(List<Node> nodes) {
        return nodes.stream().map(Node::id).toList();
    }

    /** With the values that they should have. */
    private List<ConfigEntry> wrongSettings(
            Topic topic, TopicDescription found, Map<TopicPartition, PartitionReassignment> running, Config actual) {
        List<List<Integer>> complete = found.partitions().stream()
                .map(partition -> Optional.ofNullable(
                                running.get(new TopicPartition(found.name(), partition.partition())))
                        .map(move -> Moves.without(move.replicas(), move.addingReplicas()))
                        .orElse(replicas(partition)))
                .toList();
        return KafkaLayout.topicSettings(topic, brokers.inSyncNeeded(topic, complete)).entrySet().stream()
                .filter(wanted -> !wanted.getKey().equals("segment.bytes"))
                .filter(wanted -> !wanted.getValue().equals(value(actual, wanted.getKey())))
                .sorted(Map.Entry.comparingByKey())
                .map(wanted -> new ConfigEntry(wanted.getKey(), wanted.getValue()))
                .toList();
    }

    private CompletableFuture<TopicDescription> description(Topic topic) {
        return future(admin.describeTopics(List.of(layout.name(topic))).allTopicNames())
                .thenApply(found -> found.values().iterator().next());
    }

    private CompletableFuture<Config> config(Topic topic) {
        return future(admin.describeConfigs(List.of(resource(topic))).all())
                .thenApply(found -> found.values().iterator().next());
    }

    private ConfigResource resource(Topic topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, layout.name(topic));
    }

    /** Empty if Kafka answers with the expected error, or with nothing. */
    static <T> CompletableFuture<Optional<T>> unless(Class<? extends Exception> expected, KafkaFuture<T> answer) {
        return future(answer).thenApply(Optional::ofNullable).exceptionally(failure -> {
            TarnException known = KafkaLogAdmin.translate(failure);
            if (expected.isInstance(known.getCause())) {
                return Optional.empty();
            }
            throw known;
        });
    }

    static <T> CompletableFuture<T> future(KafkaFuture<T> answer) {
        return answer.toCompletionStage().toCompletableFuture();
    }
}
