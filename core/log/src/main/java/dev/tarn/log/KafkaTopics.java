package dev.tarn.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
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
                                        .configs(settings(topic, brokers.copiesPerRegion(topic)))))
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

    /** A push's topic is soon deleted, and an existing Kafka's load is its owner's to spread. */
    private boolean isKeptEven(Topic topic) {
        return topic.kind() == Topic.Kind.STREAM && layout.ownsBrokers();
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
        Optional<String> danger = found.partitions().stream()
                .filter(partition -> !brokers.safe(replicas(partition)))
                .findFirst()
                .map(partition -> "Partition " + partition.partition() + " of Kafka's topic " + found.name()
                        + " has no copy in " + String.join(" or ", brokers.regionsWithout(replicas(partition))))
                .or(() -> wrongSettings(topic, found, config).stream()
                        .findFirst()
                        .map(wanted -> "Kafka's topic " + found.name() + " has " + wanted.name() + "="
                                + KafkaRequirements.value(config, wanted.name()) + " in place of " + wanted.value()));
        return new TopicStatus(
                TopicIdentities.of(found.topicId()),
                found.partitions().size(),
                danger,
                !moves(topic, found).isEmpty() || moving(topic, found));
    }

    /** A partition that moves has its old and its new copy for the while. */
    private boolean moving(Topic topic, TopicDescription found) {
        return layout.ownsBrokers()
                && found.partitions().stream()
                        .anyMatch(partition -> partition.replicas().size()
                                > brokers.regions().size() * brokers.copiesPerRegion(topic));
    }

    /** Settings first: a region's second copy must not make a save by itself. */
    CompletableFuture<Void> repair(Topic topic) {
        return description(topic)
                .thenCompose(found -> repairSettings(topic, found).thenCompose(set -> repairCopies(topic, found)));
    }

    private CompletableFuture<Void> repairSettings(Topic topic, TopicDescription found) {
        return config(topic).thenCompose(config -> {
            List<AlterConfigOp> changes = wrongSettings(topic, found, config).stream()
                    .map(wanted -> new AlterConfigOp(wanted, AlterConfigOp.OpType.SET))
                    .toList();
            return changes.isEmpty()
                    ? completedFuture(null)
                    : future(admin.incrementalAlterConfigs(Map.of(resource(topic), changes))
                            .all());
        });
    }

    private CompletableFuture<Void> repairCopies(Topic topic, TopicDescription found) {
        return future(admin.listPartitionReassignments().reassignments()).thenCompose(running -> {
            long ours = running.keySet().stream()
                    .filter(partition -> layout.parse(partition.topic()).isPresent())
                    .count();
            Map<TopicPartition, Optional<NewPartitionReassignment>> next = new HashMap<>();
            moves(topic, found).forEach((partition, replicas) -> {
                if (ours + next.size() < MOVES_AT_ONCE && !running.containsKey(partition)) {
                    next.put(partition, Optional.of(new NewPartitionReassignment(replicas)));
                }
            });
            return future(admin.alterPartitionReassignments(next).all());
        });
    }

    private Map<TopicPartition, List<Integer>> moves(Topic topic, TopicDescription found) {
        List<List<Integer>> now =
                found.partitions().stream().map(KafkaTopics::replicas).toList();
        List<List<Integer>> wanted = IntStream.range(0, now.size())
                .mapToObj(partition -> brokers.repair(topic, partition, now.get(partition)))
                .toList();
        boolean settled = wanted.equals(now)
                && now.stream()
                        .allMatch(
                                replicas -> replicas.size() == brokers.regions().size());
        if (settled && isKeptEven(topic)) {
            wanted = brokers.balance(now);
        }
        Map<TopicPartition, List<Integer>> moves = new HashMap<>();
        for (int partition = 0; partition < now.size(); partition++) {
            if (!wanted.get(partition).equals(now.get(partition))) {
                moves.put(new TopicPartition(found.name(), partition), wanted.get(partition));
            }
        }
        return moves;
    }

    private static List<Integer> replicas(TopicPartitionInfo partition) {
        return partition.replicas().stream().map(Node::id).toList();
    }

    private Map<String, String> settings(Topic topic, int copiesPerRegion) {
        return KafkaLayout.topicSettings(topic, brokers.regions().size(), copiesPerRegion);
    }

    /** With the values that they should have. */
    private List<ConfigEntry> wrongSettings(Topic topic, TopicDescription found, Config actual) {
        // The control log's second copies count until they are gone.
        int held =
                found.partitions().get(0).replicas().size() / brokers.regions().size();
        int copiesPerRegion = topic.kind() == Topic.Kind.CONTROL ? Math.max(held, brokers.controlCopies()) : 1;
        return settings(topic, copiesPerRegion).entrySet().stream()
                .filter(wanted -> !wanted.getKey().equals("segment.bytes"))
                .filter(wanted -> !wanted.getValue().equals(KafkaRequirements.value(actual, wanted.getKey())))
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
