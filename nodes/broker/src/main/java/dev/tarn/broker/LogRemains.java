package dev.tarn.broker;

import dev.tarn.broker.kafka.SpanBatches;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.FindRemains;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.PurgeGoals;
import dev.tarn.protocol.control.States;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Looks through a log node's folders for records of a dataset that the control state no longer needs. It blocks.
 *
 * @param erasedTo how far the trimmed records in each copy's first segment have been overwritten
 */
record LogRemains(
        NodeParts node,
        Function<TopicPartition, Optional<UnifiedLog>> logs,
        ToLongFunction<TopicPartition> erasedTo,
        PurgeGoals goals) {
    private static final Pattern ID = Pattern.compile("\\b[0-9a-f]{16}\\b");

    private static final Pattern LEDGER = Pattern.compile("ledger-[0-9a-f]{16}");

    private record Folder(Path dir, TopicPartition copy, Topic topic) {}

    /** Says what it found first. */
    Optional<String> find(ClusterState state, FindRemains call) {
        Optional<Dataset> dataset = States.dataset(state, call.getDatasetId());
        if (state.getNextOffset() < call.getControlOffset() || dataset.isEmpty()) {
            return Optional.of("its control state is behind");
        }
        List<Path> asides = List.of(node.dir().repairs(), node.dir().kept());
        List<Folder> folders =
                named(node.files().dir(), name -> name.contains(HexFormat.of().toHexDigits(call.getDatasetId())))
                        .stream()
                        .flatMap(name -> folder(name).stream())
                        .toList();
        PurgeGoals.Goal goal = goals.of(
                call,
                state,
                dataset.get(),
                folders.stream()
                        .map(folder -> folder.topic.pushId())
                        .filter(push -> push != 0)
                        .toList(),
                Stream.concat(Stream.of(node.files().dir()), asides.stream())
                        .flatMap(LogRemains::idsIn)
                        .toList());
        for (Path aside : asides) {
            if (idsIn(aside)
                    .anyMatch(id -> id == call.getDatasetId() || goal.datasets().contains(id))) {
                return Optional.of("it has copies in its folder " + aside.getFileName());
            }
        }
        if (idsIn(node.files().dir()).anyMatch(goal.datasets()::contains)) {
            return Optional.of("it has yet to remove a deleted dataset's files");
        }
        if (folders.stream().anyMatch(folder -> goal.pushes().contains(folder.topic.pushId()) && hasBytes(folder))) {
            return Optional.of("it has yet to delete a push");
        }
        return folders.stream()
                        .anyMatch(folder -> folder.topic.kind() == Topic.Kind.STREAM
                                && hasRecordsBelow(folder, mustGoBelow(folder.copy, dataset.get(), goal, call)))
                ? Optional.of("it has yet to delete trimmed writes")
                : Optional.empty();
    }

    /** A span that reaches across the trim mark stays. An erasure ends a span, so only a later write of its keys can lie in that. */
    private long mustGoBelow(TopicPartition copy, Dataset dataset, PurgeGoals.Goal goal, FindRemains call) {
        int partition = copy.partition();
        long trim = Generations.offset(dataset, partition, goal.trim().get(partition));
        return Math.max(
                logs.apply(copy).map(log -> SpanBatches.startFor(log, trim)).orElse(trim),
                Generations.offset(dataset, partition, call.getWrittenBelowOrDefault(partition, 0)));
    }

    private Optional<Folder> folder(String name) {
        Path dir = node.files().dir().resolve(name);
        TopicPartition copy = UnifiedLog.parseTopicPartitionName(dir.toFile());
        return node.layout().parse(copy.topic()).map(topic -> new Folder(dir, copy, topic));
    }

    /** A push that was refused as it began leaves an empty topic, which the controllers delete only after minutes. */
    private static boolean hasBytes(Folder folder) {
        return named(folder.dir, name -> name.contains(LogFileUtils.LOG_FILE_SUFFIX)).stream()
                .anyMatch(name -> folder.dir.resolve(name).toFile().length() > 0);
    }

    private boolean hasRecordsBelow(Folder folder, long trim) {
        // Kafka adds to the name of a copy that it will delete, or doesn't expect.
        return !folder.dir.endsWith(folder.copy.toString())
                || erasedTo.applyAsLong(folder.copy) < trim
                || named(
                                        folder.dir,
                                        name -> name.contains(LogFileUtils.LOG_FILE_SUFFIX)
                                                && LogFileUtils.offsetFromFileName(name) <= trim)
                                .size()
                        > 1;
    }

    /** Those that the names in the folder have. A ledger has no rows, and outlives its dataset. */
    private static Stream<Long> idsIn(Path folder) {
        return named(folder, name -> !LEDGER.matcher(name).find()).stream()
                .flatMap(name -> ID.matcher(name).results())
                .map(id -> HexFormat.fromHexDigitsToLong(id.group()));
    }

    private static List<String> named(Path folder, Predicate<String> wanted) {
        try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
            return files.map(file -> file.getFileName().toString())
                    .filter(wanted)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
