package dev.tarn.broker.copy;

import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.CopyPart;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;

/** The folder with a node's copy of one partition. It need not exist. */
public record CopyFolder(Path parent, TopicPartition partition) {
    private static final Pattern NAME = Pattern.compile("(?!__cluster_metadata)(.+)-(\\d{1,9})");
    private static final int PART_BYTES = 1 << 20;

    /** Not those that Kafka has renamed to be deleted, or as strays. */
    public static List<CopyFolder> list(Path parent) throws IOException {
        try (Stream<Path> files = Files.isDirectory(parent) ? Files.list(parent) : Stream.empty()) {
            return files.filter(Files::isDirectory)
                    .map(dir -> NAME.matcher(dir.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name ->
                            new CopyFolder(parent, new TopicPartition(name.group(1), Integer.parseInt(name.group(2)))))
                    .toList();
        }
    }

    public Path dir() {
        return parent.resolve(partition.toString());
    }

    public List<KafkaSegment> segments() throws IOException {
        return KafkaSegment.list(dir());
    }

    /** From the segment that holds the offset, or all if the offset is before them. */
    public List<KafkaSegment> segmentsFrom(long offset) throws IOException {
        List<KafkaSegment> all = segments();
        long before = all.stream().filter(segment -> segment.base() <= offset).count();
        return all.subList((int) Math.max(0, before - 1), all.size());
    }

    /** Of the record at the offset, or {@link Tail#NO_EPOCH} if the copy lacks it. */
    public int epochAt(long offset) throws IOException {
        List<KafkaSegment> from = segmentsFrom(offset);
        RecordBatch batch = from.isEmpty() ? null : from.getFirst().batchAt(offset);
        return batch == null || batch.baseOffset() > offset ? Tail.NO_EPOCH : batch.partitionLeaderEpoch();
    }

    /** Empty if Kafka's note of it is missing or unreadable. */
    public Optional<Uuid> topicId() {
        try {
            return Optional.of(metadataFile().read().topicId());
        } catch (RuntimeException unreadable) {
            return Optional.empty();
        }
    }

    File epochFile() {
        return LeaderEpochCheckpointFile.newFile(dir().toFile());
    }

    /** Kafka lists them again when it next opens the log. */
    void forgetEpochs() throws IOException {
        if (Files.deleteIfExists(epochFile().toPath())) {
            Utils.flushDir(dir());
        }
    }

    PartitionMetadataFile metadataFile() {
        return new PartitionMetadataFile(PartitionMetadataFile.newFile(dir().toFile()), new LogDirFailureChannel(1));
    }

    /** About a mebibyte of batches, and two if it can. It stops short at damage. */
    public CopyPart.Builder read(long from) throws IOException {
        CopyPart.Builder part = CopyPart.newBuilder();
        ByteBufferOutputStream out = new ByteBufferOutputStream(PART_BYTES);
        int batches = 0;
        long next = BatchReader.ANY_OFFSET;
        for (KafkaSegment segment : segmentsFrom(from - 1)) {
            if (next != BatchReader.ANY_OFFSET && next != segment.base()) {
                break;
            }
            try (BatchReader reader = segment.readNear(from - 1)) {
                for (MutableRecordBatch batch = reader.next(); batch != null; batch = reader.next()) {
                    if (batch.lastOffset() < from) {
                        part.setPreviousEpoch(batch.partitionLeaderEpoch());
                    } else if (out.position() + batch.sizeInBytes()
                            <= (batches < 2 ? KafkaLayout.MAX_BATCH_BYTES : PART_BYTES)) {
                        batch.writeTo(out);
                        batches++;
                    } else {
                        break;
                    }
                    next = batch.nextOffset();
                }
            }
        }
        return part.setBatches(UnsafeByteOperations.unsafeWrap(out.buffer().flip()));
    }
}
