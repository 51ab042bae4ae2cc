package dev.tarn.broker;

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
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Looks through a log node's folders for records of a dataset that the control state no longer needs. It blocks.
 *
 * @param erasedTo how far the trimmed records in each copy's first segment have been overwritten
 */
record LogRemains(NodeParts node, ToLongFunction<TopicPartition> erasedTo, PurgeGoals goals) {
    private record Folder(Path dir, TopicPartition copy, Topic topic) {}

    /** Says what it found first. */
    Optional<String> find(ClusterState state, FindRemains call) {
        Optional<Dataset> dataset = States.dataset(state, call.getDatasetId());
        if (state.getNextOffset() < call.getControlOffset() || dataset.isEmpty()) {
            return Optional.of("its control state is behind");
        }
        String id = HexFormat.of().toHexDigits(call.getDatasetId());
        for (Path aside : List.of(node.dir().repairs(), node.dir().kept())) {
            if (!named(aside, name -> name.contains(id)).isEmpty()) {
                return Optional.of("it has copies in its folder " + aside.getFileName());
            }
        }
        List<Folder> folders = named(node.files().dir(), name -> name.contains(id)).stream()
                .flatMap(name -> folder(name).stream())
                .toList();
        PurgeGoals.Goal goal = goals.of(
                call,
                dataset.get(),
                folders.stream()
                        .map(folder -> folder.topic.pushId())
                        .filter(push -> push != 0)
                        .toList());
        if (folders.stream().anyMatch(folder -> goal.pushes().contains(folder.topic.pushId()))) {
            return Optional.of("it has yet to delete a push");
        }
        return folders.stream()
                        .anyMatch(folder -> folder.topic.kind() == Topic.Kind.STREAM
                                && hasRecordsBelow(
                                        folder,
                                        Generations.offset(
                                                dataset.get(),
                                                folder.copy.partition(),
                                                goal.trim().get(folder.copy.partition()))))
                ? Optional.of("it has yet to delete trimmed writes")
                : Optional.empty();
    }

    private Optional<Folder> folder(String name) {
        Path dir = node.files().dir().resolve(name);
        TopicPartition copy = UnifiedLog.parseTopicPartitionName(dir.toFile());
        return node.layout().parse(copy.topic()).map(topic -> new Folder(dir, copy, topic));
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
