package dev.tarn.broker;

import com.google.common.collect.Sets;
import dev.tarn.broker.copy.Condition;
import dev.tarn.broker.copy.CopyFolder;
import dev.tarn.broker.copy.Inspector;
import dev.tarn.broker.copy.Inventory;
import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.broker.copy.Tail;
import dev.tarn.proto.CopyPart;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.ReadCopy;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** A node's copies of partitions: as they were last inspected, and once the broker has opened them, as they are. */
final class Copies {
    private final Disk disk;
    private final KafkaFiles files;
    private final Supplier<Optional<List<UnifiedLog>>> openLogs;
    private final Map<TopicPartition, Condition> inspected = new ConcurrentHashMap<>();
    private final Map<TopicPartition, Integer> lastEpochs = new ConcurrentHashMap<>();

    Copies(Disk disk, KafkaFiles files, Supplier<Optional<List<UnifiedLog>>> openLogs) {
        this.disk = disk;
        this.files = files;
        this.openLogs = openLogs;
    }

    /** Those in the inventory or on the disk. */
    void inspectAll() throws IOException {
        Inventory inventory = disk.inventory();
        Set<TopicPartition> all = new HashSet<>(inventory.copies().keySet());
        files.copies().forEach(folder -> all.add(folder.partition()));
        inspected.clear();
        all.parallelStream().forEach(partition -> inspectOrNote(partition, inventory));
    }

    /** An I/O error passes for missing files, and may be over by now. */
    void inspectAgainIfLacking(TopicPartition partition) {
        if (condition(partition) instanceof Condition.Lacking) {
            inspectOrNote(partition, disk.inventory());
        }
    }

    private void inspectOrNote(TopicPartition partition, Inventory inventory) {
        try {
            inspect(partition, inventory);
        } catch (IOException failure) {
            note(partition, new Condition.Lacking("it can't be read: " + failure));
        }
    }

    /**
     * Throws unless Kafka has found all that the inspection did, which covers the inventory. Kafka takes a file that it can't
     * look at for one that isn't there.
     */
    void checkOpened(UnifiedLog log) {
        if (inspected.get(log.topicPartition()) instanceof Condition.Whole whole
                && !(log.topicId().equals(Optional.of(whole.topicId()))
                        && log.logStartOffset() <= whole.start()
                        && log.logEndOffset() >= whole.end()
                        && KafkaSegment.areAllOpen(log))) {
            throw notOpened(Set.of(log.topicPartition()));
        }
    }

    void checkAllOpened(Set<TopicPartition> opened) {
        Set<TopicPartition> missing =
                Sets.difference(Sets.union(disk.inventory().copies().keySet(), partitions()), opened);
        if (!missing.isEmpty()) {
            throw notOpened(missing);
        }
    }

    private static IllegalStateException notOpened(Set<TopicPartition> copies) {
        return new IllegalStateException("Kafka didn't open these copies whole: " + copies
                + ". Check the disk, and start the node again. It repairs what they lack before it serves");
    }

    void inspect(TopicPartition partition) throws IOException {
        inspect(partition, disk.inventory());
    }

    private void inspect(TopicPartition partition, Inventory inventory) throws IOException {
        CopyFolder folder = files.copy(partition);
        Condition found = Inspector.inspect(folder, inventory.get(partition));
        if (found instanceof Condition.Whole whole) {
            lastEpochs.put(partition, folder.epochAt(whole.end() - 1));
        }
        note(partition, found);
    }

    void note(TopicPartition partition, Condition condition) {
        if (condition instanceof Condition.Empty) {
            inspected.remove(partition);
        } else {
            inspected.put(partition, condition);
        }
    }

    Set<TopicPartition> partitions() {
        return Set.copyOf(inspected.keySet());
    }

    Condition condition(TopicPartition partition) {
        return inspected.getOrDefault(partition, new Condition.Empty());
    }

    /** Of a copy that the broker has not yet opened, and that is whole or empty. */
    Tail tail(TopicPartition partition) {
        return inspected.get(partition) instanceof Condition.Whole whole
                ? new Tail(lastEpochs.getOrDefault(partition, Tail.NO_EPOCH), whole.end())
                : Tail.EMPTY;
    }

    static Tail tail(UnifiedLog log) {
        long end = log.logEndOffset();
        return new Tail(log.leaderEpochCache().epochForOffset(end - 1).orElse(Tail.NO_EPOCH), end);
    }

    DiskReport.Builder addEnds(DiskReport.Builder report) {
        disk.inventory().copies().forEach((partition, held) -> report.putEnds(partition.toString(), held.end()));
        report.putAllConfirmedEpochs(disk.stamp().getConfirmedEpochsMap());
        Map<TopicPartition, Tail> tails = new HashMap<>();
        openLogs.get()
                .ifPresentOrElse(
                        logs -> logs.forEach(log -> tails.put(log.topicPartition(), tail(log))),
                        () -> current().keySet().forEach(partition -> tails.put(partition, tail(partition))));
        tails.forEach((partition, tail) ->
                report.putEnds(partition.toString(), tail.end()).putLastEpochs(partition.toString(), tail.epoch()));
        return report;
    }

    /** By folder. For a damaged copy, where it once ended at least. */
    Map<String, Long> ends() {
        return addEnds(DiskReport.newBuilder()).getEndsMap();
    }

    private Map<TopicPartition, Condition.Whole> current() {
        Map<TopicPartition, Condition.Whole> current = new HashMap<>();
        openLogs.get()
                .ifPresentOrElse(
                        logs -> logs.forEach(log -> log.topicId()
                                .ifPresent(id -> current.put(
                                        log.topicPartition(),
                                        new Condition.Whole(id, log.logStartOffset(), log.logEndOffset())))),
                        () -> inspected.forEach((partition, condition) -> {
                            if (condition instanceof Condition.Whole whole) {
                                current.put(partition, whole);
                            }
                        }));
        return current;
    }

    /** A disk that has not been admitted may be of another history. */
    private CopyPart readMetadata(long from) {
        long committed = disk.isRunning() ? disk.stamp().getMetadataEnd() : 0;
        try {
            return files.copy(MetadataScrub.PARTITION)
                    .read(from)
                    .setSavedEnd(committed)
                    .build();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** A damaged copy is read too, for the parts of it that are good. */
    CopyPart read(ReadCopy request) {
        TopicPartition partition = new TopicPartition(request.getTopic(), request.getPartition());
        if (partition.equals(MetadataScrub.PARTITION)) {
            return readMetadata(request.getFrom());
        }
        Optional<Condition.Whole> whole = Optional.ofNullable(current().get(partition));
        Optional<Held> held = disk.inventory().get(partition);
        Condition.Whole range = whole.or(
                        () -> held.map(was -> new Condition.Whole(was.topicId(), was.start(), was.end())))
                .orElseThrow(() -> new TarnException(ErrorCode.NOT_FOUND, "This node has no copy of " + partition));
        try {
            return files.copy(partition)
                    .read(Math.max(request.getFrom(), range.start()))
                    .setTopicId(range.topicId().toString())
                    .setStart(range.start())
                    .setSavedEnd(held.map(Held::end).orElse(0L))
                    .setEnd(range.end())
                    .setWhole(whole.isPresent()
                            && disk.isRunning()
                            && disk.stamp().getPhase() == DiskPhase.DISK_JOINED)
                    .build();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
