package dev.tarn.broker.copy;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.tarn.proto.CopyPart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.OptionalInt;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;

/** Builds a copy, or its end, from the parts of another. Kafka makes its indexes when it opens it. */
public final class CopyWriter {
    private static final int SEGMENT_BYTES = 128 << 20;

    private final CopyFolder folder;
    private KafkaSegment segment;
    private long end;
    private OptionalInt lastEpoch = OptionalInt.empty();

    /** Replaces whatever is in the folder. */
    public CopyWriter(CopyFolder folder, Uuid topicId, CopyPart first) throws IOException {
        this.folder = folder;
        Utils.delete(folder.dir().toFile());
        Files.createDirectories(folder.dir());
        PartitionMetadataFile id = folder.metadataFile();
        id.record(topicId);
        id.maybeFlush();
        // A trim can fall inside a batch.
        end = first.getBatches().isEmpty()
                ? first.getStart()
                : batches(first).iterator().next().baseOffset();
        segment = KafkaSegment.in(folder.dir(), end);
        Files.createFile(segment.file());
    }

    /** Goes on from the end of the copy in the folder. */
    public CopyWriter(CopyFolder folder, Tail tail) throws IOException {
        this.folder = folder;
        segment = folder.segments().getLast();
        end = tail.end();
        lastEpoch = tail.epoch() == Tail.NO_EPOCH ? OptionalInt.empty() : OptionalInt.of(tail.epoch());
    }

    public long end() {
        return end;
    }

    /** False if the part is of another history, as when its source has dropped an unsaved tail. */
    public boolean continuesWith(CopyPart part) {
        return !part.getBatches().isEmpty()
                && batches(part).iterator().next().baseOffset() == end
                && (lastEpoch.isEmpty()
                        || (part.hasPreviousEpoch() && part.getPreviousEpoch() == lastEpoch.getAsInt()));
    }

    /** False if the part doesn't continue the copy. */
    public boolean append(CopyPart part) throws IOException {
        if (!continuesWith(part)) {
            return false;
        }
        if (Files.size(segment.file()) >= SEGMENT_BYTES) {
            segment = KafkaSegment.in(folder.dir(), end);
        }
        for (RecordBatch batch : batches(part)) {
            if (batch.baseOffset() != end || !batch.isValid()) {
                return false;
            }
            if (lastEpoch.orElse(Tail.NO_EPOCH) != batch.partitionLeaderEpoch()) {
                // An inspection would drop a last batch whose epoch Kafka's list lacks.
                folder.forgetEpochs();
            }
            end = batch.nextOffset();
            lastEpoch = OptionalInt.of(batch.partitionLeaderEpoch());
        }
        try (FileChannel file = FileChannel.open(segment.file(), CREATE, APPEND)) {
            Utils.writeFully(file, part.getBatches().asReadOnlyByteBuffer());
        }
        return true;
    }

    public void sync() throws IOException {
        for (KafkaSegment written : folder.segments()) {
            Utils.flushFileIfExists(written.file());
        }
        Utils.flushDir(folder.dir());
    }

    private static Iterable<? extends RecordBatch> batches(CopyPart part) {
        ByteBuffer bytes = part.getBatches().asReadOnlyByteBuffer();
        return MemoryRecords.readableRecords(bytes).batches();
    }
}
