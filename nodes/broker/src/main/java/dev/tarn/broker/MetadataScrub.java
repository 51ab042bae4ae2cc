package dev.tarn.broker;

import dev.tarn.broker.copy.BatchReader;
import dev.tarn.broker.copy.Damage;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.proto.CopyPart;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Checks a running node's files of Kafka's metadata. Kafka reads them only at a start, and sends them as they are to a node
 * that is being rebuilt.
 */
record MetadataScrub(NodeParts node, EmbeddedKafka kafka, IntConsumer pace) {
    static final TopicPartition PARTITION = Topic.CLUSTER_METADATA_TOPIC_PARTITION;

    void run() throws InterruptedException {
        Optional<String> wrong;
        try {
            wrong = mendSegments();
            wrong = wrong.isPresent() ? wrong : checkSnapshots();
        } catch (NoSuchFileException replacedByASnapshot) {
            return;
        } catch (ClosedByInterruptException closing) {
            throw new InterruptedException();
        } catch (IOException failure) {
            wrong = Optional.of("it can't be read: " + failure);
        }
        if (wrong.isEmpty()) {
            node.health().repaired(PARTITION);
            return;
        }
        node.health().damaged(PARTITION, wrong.get());
        // The others fetch from the leader.
        if (node.peers().roster().voters().size() > 1) {
            kafka.leadsEpoch().ifPresent(kafka::resign);
        }
    }

    /** Committed records are the same on every node, byte for byte. */
    private Optional<String> mendSegments() throws IOException, InterruptedException {
        long committed = node.disk().stamp().getMetadataEnd();
        List<KafkaSegment> segments = KafkaSegment.list(dir());
        for (int i = 0; i < segments.size(); i++) {
            long end = Math.min(
                    committed, i + 1 < segments.size() ? segments.get(i + 1).base() : committed);
            while (true) {
                Damage damage;
                try (BatchReader reader = read(segments.get(i))) {
                    if (reader.nextOffset() >= end) {
                        break;
                    }
                    damage = reader.damage();
                }
                node.health().damaged(PARTITION, damage.toString());
                if (!patch(damage, committed)) {
                    return Optional.of(damage.toString());
                }
            }
        }
        return Optional.empty();
    }

    private boolean patch(Damage damage, long committed) throws IOException, InterruptedException {
        OptionalInt size = OptionalInt.of((int) Files.size(damage.segment().file()));
        for (NodeConfig source : node.peers().roster().nodes()) {
            Optional<CopyPart> part = source.equals(node.self())
                    ? Optional.empty()
                    : node.peers().read(source, PARTITION, damage.offset());
            if (part.isPresent() && damage.patch(part.get(), committed, size)) {
                return true;
            }
        }
        return false;
    }

    /** Each node makes its own, so no other has the bytes. */
    private Optional<String> checkSnapshots() throws IOException {
        for (KafkaSegment snapshot : KafkaSegment.list(dir(), MetadataFiles.SNAPSHOT_SUFFIX)) {
            try (BatchReader reader = read(new KafkaSegment(snapshot.file(), 0))) {
                if (!reader.atEnd()) {
                    return Optional.of(
                            "a restart must replace " + snapshot.file().getFileName());
                }
            }
        }
        return Optional.empty();
    }

    private BatchReader read(KafkaSegment segment) throws IOException {
        BatchReader reader = segment.read();
        try {
            for (RecordBatch batch = reader.next(); batch != null; batch = reader.next()) {
                pace.accept(batch.sizeInBytes());
            }
            return reader;
        } catch (IOException failure) {
            reader.close();
            throw failure;
        }
    }

    private Path dir() {
        return node.files().metadata().dir();
    }
}
