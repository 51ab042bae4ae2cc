package dev.tarn.broker.supervisor;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.LogVitals;
import dev.tarn.protocol.config.NodeConfig;
import java.io.File;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicsImage;

/** Samples how a log node itself stands, all but the time of its syncs. For one thread. */
final class Vitals {
    /** The quorum's leader appends twice a second, and is replaced within 3 s. */
    private static final long QUORUM_SILENT_MS = 6_000;

    /** A new copy, or one that missed a moment, falls in sooner. */
    private static final long BEHIND_MS = 5_000;

    /** Long enough for a client to reach another broker, and to hear from it. */
    private static final long HANG_UP_MS = 3_000;

    private record Seen(Supervised.Lead lead, long sinceMs) {}

    private final int id;
    private final File dir;
    private long sampledMs;
    private long bytesHeld;
    private long bytesPerSecond;
    private long metadataOffset = -1;
    private long metadataMs;
    private long inSyncMs;
    private TopicsImage topics = TopicsImage.EMPTY;
    private int behind;
    private Map<TopicPartition, Seen> leads = Map.of();
    /** When a partition that it leads last saved, or else it hung up. */
    private long usefulMs;

    Vitals(NodeConfig node, long nowMs) {
        id = KafkaLayout.brokerId(node);
        dir = new File(node.dir());
        sampledMs = nowMs;
        metadataMs = nowMs;
        inSyncMs = nowMs;
        usefulMs = nowMs;
    }

    LogVitals sample(Optional<? extends Supervised> kafka, long nowMs) {
        long written = kafka.map(Supervised::bytesHeld).orElse(0L);
        long rate = Math.max(0, written - bytesHeld) * 1000 / Math.max(1, nowMs - sampledMs);
        // It falls slowly, as a disk is still busy with what it has just been given.
        bytesPerSecond = Math.max(rate, bytesPerSecond * 3 / 4);
        bytesHeld = written;
        sampledMs = nowMs;
        MetadataImage image = kafka.flatMap(Supervised::image).orElse(MetadataImage.EMPTY);
        if (image.offset() != metadataOffset) {
            metadataOffset = image.offset();
            metadataMs = nowMs;
        }
        if (!image.topics().equals(topics)) {
            topics = image.topics();
            behind = (int) topics.topicsById().values().stream()
                    .flatMap(topic -> topic.partitions().values().stream())
                    .filter(state -> Ints.contains(state.replicas, id) && !Ints.contains(state.isr, id))
                    .count();
        }
        inSyncMs = behind == 0 ? nowMs : inSyncMs;
        LogVitals.Builder vitals = LogVitals.newBuilder();
        kafka.map(Supervised::mostCopies).ifPresent(vitals::setMostCopies);
        kafka.map(Supervised::copiesForPushes).ifPresent(vitals::setCopiesForPushes);
        kafka.map(Supervised::isShortOfSegments).ifPresent(vitals::setShortOfSegments);
        return vitals.setBytesPerSecond(bytesPerSecond)
                .setStalledMs(stalledMs(kafka.map(Supervised::leads).orElse(Map.of()), nowMs))
                .setRefusing(kafka.filter(Supervised::isRefusing).isPresent())
                .setQuorumSilent(isQuorumSilent(nowMs))
                .setCopiesBehind(nowMs - inSyncMs > BEHIND_MS ? behind : 0)
                .setFreeBytes(dir.getUsableSpace())
                .setTotalBytes(dir.getTotalSpace())
                .build();
    }

    private long stalledMs(Map<TopicPartition, Supervised.Lead> led, long nowMs) {
        Map<TopicPartition, Seen> next = new HashMap<>();
        led.forEach((partition, lead) -> {
            Seen before = leads.get(partition);
            next.put(partition, before != null && before.lead.equals(lead) ? before : new Seen(lead, nowMs));
            if (before != null && lead.savedEnd() > before.lead.savedEnd()) {
                usefulMs = nowMs;
            }
        });
        leads = next;
        // A push that waits is no reason to depose a node.
        return Maps.filterKeys(next, partition -> !KafkaLayout.isBatch(partition.topic())).values().stream()
                .filter(seen -> seen.lead.waits())
                .mapToLong(seen -> nowMs - seen.sinceMs)
                .max()
                .orElse(0);
    }

    private boolean isQuorumSilent(long nowMs) {
        return nowMs - metadataMs > QUORUM_SILENT_MS;
    }

    /**
     * Kafka's clients ask an open connection for metadata, so one would stay for ever with a broker that hears no news. It
     * still answers in between, since the others may know no better. One that saves has not been replaced.
     */
    boolean shouldHangUp(long nowMs) {
        boolean due = isQuorumSilent(nowMs) && nowMs - usefulMs >= HANG_UP_MS;
        usefulMs = due ? nowMs : usefulMs;
        return due;
    }
}
