package dev.tarn.broker;

import dev.tarn.broker.copy.BatchReader;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.broker.kafka.KafkaQuorum;
import dev.tarn.proto.LogNote;
import dev.tarn.proto.VoterList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.ControlRecordUtils;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.VoterSet;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;

/** A node's copy of Kafka's metadata log, while Kafka is stopped. */
record MetadataFiles(Path dir) {
    static final String SNAPSHOT_SUFFIX = ".checkpoint";

    /** More elections than a disk can have missed. */
    private static final int EPOCHS_TO_SKIP = 1000;

    /** Whether its snapshots and its log can be read, and reach that offset. */
    boolean holds(long end) throws IOException {
        long reached = 0;
        for (KafkaSegment snapshot : KafkaSegment.list(dir, SNAPSHOT_SUFFIX)) {
            try (BatchReader reader =
                    new KafkaSegment(snapshot.file(), 0).read().skipRest()) {
                if (!reader.atEnd()) {
                    return false;
                }
            }
            reached = snapshot.base();
        }
        List<KafkaSegment> segments = KafkaSegment.list(dir);
        long next = segments.isEmpty()
                ? reached
                : Math.min(reached, segments.getFirst().base());
        for (KafkaSegment segment : segments) {
            if (segment.base() != next) {
                return false;
            }
            try (BatchReader reader = segment.read().skipRest()) {
                next = reader.nextOffset();
            }
        }
        return Math.max(reached, next) >= end && (end == 0 || Files.notExists(ballotFile()) || ballot().isPresent());
    }

    /** Where the records of each epoch end, from that one on. */
    List<LogNote> endsFrom(int epoch) throws IOException {
        NavigableMap<Integer, Long> ends = new TreeMap<>();
        for (KafkaSegment segment : KafkaSegment.list(dir)) {
            try (BatchReader reader = segment.read()) {
                for (RecordBatch batch = reader.next(); batch != null; batch = reader.next()) {
                    ends.put(batch.partitionLeaderEpoch(), batch.nextOffset());
                }
            }
        }
        return ends.tailMap(epoch).entrySet().stream()
                .map(end -> Notes.of(end.getKey(), end.getValue()))
                .toList();
    }

    /** The last list of voters that can be read, or an empty one. */
    VoterList voters() throws IOException {
        VoterList last = VoterList.getDefaultInstance();
        for (KafkaSegment snapshot : KafkaSegment.list(dir, SNAPSHOT_SUFFIX)) {
            last = voters(new KafkaSegment(snapshot.file(), 0), _ -> snapshot.base() - 1, last);
        }
        for (KafkaSegment segment : KafkaSegment.list(dir)) {
            last = voters(segment, Record::offset, last);
        }
        return last;
    }

    private static VoterList voters(KafkaSegment file, ToLongFunction<Record> offset, VoterList before)
            throws IOException {
        VoterList last = before;
        try (BatchReader reader = file.read()) {
            for (RecordBatch batch = reader.next(); batch != null; batch = reader.next()) {
                for (Record record : batch.isControlBatch() ? batch : List.<Record>of()) {
                    if (ControlRecordType.parse(record.key()) == ControlRecordType.KRAFT_VOTERS) {
                        VoterList found = KafkaQuorum.describe(
                                VoterSet.fromVotersRecord(ControlRecordUtils.deserializeVotersRecord(record)),
                                offset.applyAsLong(record));
                        last = found.getOffset() >= last.getOffset() ? found : last;
                    }
                }
            }
        }
        return last;
    }

    /** Kafka reads this log whole at each start, so it can make again what has no checksum. */
    void prepareVoter() throws IOException {
        Files.deleteIfExists(LeaderEpochCheckpointFile.newFile(dir.toFile()).toPath());
    }

    /** A node without a vote promised nothing, so it can fetch again whatever is wrong. */
    void prepareObserver(long end) throws IOException {
        // Kafka dies if this names a leader that the log doesn't know yet.
        Files.deleteIfExists(ballotFile());
        prepareVoter();
        if (!holds(end)) {
            Utils.delete(dir.toFile());
        }
    }

    /**
     * For a voter that may have forgotten elections. It then can't vote or lead twice in an epoch, and a disk that
     * returns can tell the quorum's new records from its own.
     */
    void skipEpochs(int lastKnown) throws IOException {
        int epoch = Math.max(lastKnown, ballot().map(ElectionState::epoch).orElse(0));
        // At random, since a disk that is away may have skipped from the same epoch.
        int skipped = ThreadLocalRandom.current().nextInt(EPOCHS_TO_SKIP, 2 * EPOCHS_TO_SKIP);
        Files.createDirectories(dir);
        new FileQuorumStateStore(ballotFile().toFile())
                .writeElectionState(
                        ElectionState.withUnknownLeader(epoch + skipped, Set.of()), KRaftVersion.KRAFT_VERSION_1);
    }

    private Optional<ElectionState> ballot() {
        try {
            return new FileQuorumStateStore(ballotFile().toFile()).readElectionState();
        } catch (RuntimeException unreadable) {
            return Optional.empty();
        }
    }

    private Path ballotFile() {
        return dir.resolve(FileQuorumStateStore.DEFAULT_FILE_NAME);
    }
}
