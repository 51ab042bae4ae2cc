package dev.tarn.broker.copy;

import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.migrate.TrimmedGap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;

/**
 * Checks a copy against the inventory while Kafka is stopped. It reads the whole of every segment that Kafka will
 * recover, since Kafka cuts a log at the first bad byte, and only the ends of the others. It removes nothing but
 * trimmed records, a torn write, and files that Kafka can make again.
 */
public final class Inspector {
    private final CopyFolder folder;
    private final Optional<Held> held;
    private final long savedEnd;

    private Inspector(CopyFolder folder, Optional<Held> held) {
        this.folder = folder;
        this.held = held;
        savedEnd = held.map(Held::end).orElse(0L);
    }

    public static Condition inspect(CopyFolder folder, Optional<Held> held) throws IOException {
        return new Inspector(folder, held).inspect();
    }

    private Condition inspect() throws IOException {
        dropFalseStart();
        List<KafkaSegment> segments = folder.segments();
        if (held.isEmpty() && (segments.isEmpty() || isUnused(segments))) {
            Utils.delete(folder.dir().toFile());
            return new Condition.Empty();
        }
        if (segments.isEmpty()) {
            return new Condition.Lacking("its files are missing");
        }
        Optional<Uuid> topicId = folder.topicId();
        if (topicId.isEmpty() || !topicId.equals(held.map(Held::topicId).or(() -> topicId))) {
            return new Condition.Lacking("its partition.metadata is missing or wrong");
        }
        long first = segments.getFirst().base();
        long start = held.map(Held::start).orElse(first);
        if (first > start) {
            return new Condition.Lacking("its oldest segment is missing");
        }
        if (held.isPresent()) {
            TrimmedGap.skip(folder.segmentsFrom(start).getFirst(), held.get());
        }
        KafkaSegment kept = folder.segmentsFrom(start).getFirst();
        for (KafkaSegment trimmed : segments) {
            if (trimmed.base() < kept.base()) {
                trimmed.delete();
            }
        }
        TrimEraser.erase(kept, start, _ -> {});

        Condition found = checkSegments(topicId.get(), start, false);
        if (found instanceof Condition.Whole whole && !epochsAreRight(start, whole.end())) {
            found = checkSegments(topicId.get(), start, true);
            if (found instanceof Condition.Whole read) {
                found = checkLastEpochs(read);
            }
            if (found instanceof Condition.Whole) {
                folder.forgetEpochs();
            }
        }
        return found;
    }

    /**
     * Kafka begins a log anew, in an empty segment, if an I/O error hides its files. The segment that really holds that offset
     * would then pass for trimmed.
     */
    private void dropFalseStart() throws IOException {
        List<KafkaSegment> segments = folder.segments();
        for (int i = 1; i < segments.size(); i++) {
            KafkaSegment segment = segments.get(i);
            if (Files.size(segment.file()) == 0 && segments.get(i - 1).batchAt(segment.base()) != null) {
                segment.delete();
                return;
            }
        }
    }

    /** No later batch shows that the last one's epoch is wrong, and with that the copy could follow no leader. */
    private Condition checkLastEpochs(Condition.Whole whole) throws IOException {
        int savedEpoch = held.map(Held::lastEpoch).orElse(Tail.NO_EPOCH);
        if (savedEpoch != Tail.NO_EPOCH && folder.epochAt(savedEnd - 1) != savedEpoch) {
            return new Condition.Lacking("its last saved record is not of epoch " + savedEpoch);
        }
        NavigableMap<Long, Integer> listed = listedEpochs();
        if (whole.end() <= Math.max(savedEnd, whole.start()) || listed.isEmpty()) {
            return whole;
        }
        KafkaSegment segment = folder.segmentsFrom(whole.end() - 1).getFirst();
        RecordBatch last = Objects.requireNonNull(segment.batchAt(whole.end() - 1));
        // Kafka lists an epoch before it appends to it. If the batch before has it too, it is the list that is wrong.
        if (last.partitionLeaderEpoch()
                <= Math.max(Collections.max(listed.values()), folder.epochAt(last.baseOffset() - 1))) {
            return whole;
        }
        segment.truncate(Files.size(segment.file()) - last.sizeInBytes());
        return checkSegments(whole.topicId(), whole.start(), true);
    }

    private static boolean isUnused(List<KafkaSegment> segments) throws IOException {
        return segments.size() == 1 && Files.size(segments.getFirst().file()) == 0;
    }

    private Condition checkSegments(Uuid topicId, long start, boolean everything) throws IOException {
        List<KafkaSegment> segments = folder.segments();
        for (int i = 0; ; i++) {
            KafkaSegment segment = segments.get(i);
            List<KafkaSegment> later = segments.subList(i + 1, segments.size());
            long nextBase = later.isEmpty() ? Long.MAX_VALUE : later.getFirst().base();
            // A segment may have been finished before all of it was synced.
            if (nextBase <= savedEnd && !everything && endsAreRight(segment, nextBase)) {
                continue;
            }
            try (BatchReader reader = segment.read().skipRest()) {
                long end = reader.nextOffset();
                if (end != nextBase && end < savedEnd) {
                    return reader.atEnd() ? new Condition.EndMissing(end) : new Condition.Damaged(reader.damage());
                }
                if (end == nextBase && !reader.isFollowedBy(later.getFirst())) {
                    return new Condition.Damaged(reader.damage());
                }
                // After a mere kill, its last records may be in memory only.
                segment.truncate(reader.position());
                if (end != nextBase) {
                    for (KafkaSegment unsaved : later.reversed()) {
                        unsaved.delete();
                    }
                    return new Condition.Whole(topicId, start, end);
                }
                segment.deleteIndexes();
            }
        }
    }

    /** Kafka takes a finished segment's latest time from its index once, and then skips the segment by that. */
    private static boolean endsAreRight(KafkaSegment segment, long nextBase) throws IOException {
        ByteBuffer times = KafkaSegment.contents(segment.timeIndex());
        int last = times.limit() - KafkaSegment.TIME_ENTRY_BYTES;
        if (last < 0
                || last % KafkaSegment.TIME_ENTRY_BYTES != 0
                || !Files.exists(segment.offsetIndex())
                || Files.size(segment.offsetIndex()) % KafkaSegment.OFFSET_ENTRY_BYTES != 0) {
            return false;
        }
        long latest = times.getLong(last);
        long latestAt = segment.base() + times.getInt(last + Long.BYTES);
        RecordBatch named = segment.batchAt(latestAt);
        if (named == null || named.lastOffset() != latestAt || named.maxTimestamp() != latest) {
            return false;
        }
        try (BatchReader tail = segment.readNear(nextBase - 1)) {
            RecordBatch batch = tail.next();
            while (batch != null && batch.maxTimestamp() <= latest) {
                batch = tail.next();
            }
            return batch == null && tail.atEnd() && tail.nextOffset() == nextBase;
        }
    }

    /** Kafka's list of where each epoch begins decides what followers truncate, and has no checksum. */
    private boolean epochsAreRight(long start, long end) throws IOException {
        NavigableMap<Long, Integer> epochs = listedEpochs();
        if (epochs.isEmpty()) {
            return false;
        }
        List<Long> probes = new ArrayList<>(List.of(end - 1));
        probes.addAll(epochs.keySet());
        epochs.keySet().stream().skip(1).forEach(begin -> probes.add(begin - 1));
        for (long offset : probes) {
            if (offset >= start && offset < end) {
                Map.Entry<Long, Integer> listed = epochs.floorEntry(offset);
                if (listed == null || folder.epochAt(offset) != listed.getValue()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** By their first offsets. Empty if the list is missing or unreadable. */
    private NavigableMap<Long, Integer> listedEpochs() throws IOException {
        NavigableMap<Long, Integer> epochs = new TreeMap<>();
        try {
            new LeaderEpochCheckpointFile(folder.epochFile(), new LogDirFailureChannel(1))
                    .read()
                    .forEach(entry -> epochs.put(entry.startOffset(), entry.epoch()));
        } catch (RuntimeException unreadable) {
            epochs.clear();
        }
        return epochs;
    }
}
