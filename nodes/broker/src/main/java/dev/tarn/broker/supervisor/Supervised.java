package dev.tarn.broker.supervisor;

import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.MetadataImage;

/** What the supervisor needs of its node's Kafka. Any thread may call. */
public interface Supervised {
    /** A partition waits if it has records that are not saved yet, and copies in sync in enough regions to save them. */
    record Lead(long savedEnd, boolean waits) {}

    /** Of the partitions that its broker believes it leads. */
    Map<TopicPartition, Lead> leads();

    /** Whether it has stopped following some partition's leader. */
    boolean isRefusing();

    /** Closes the connections that others have to its broker. */
    void hangUp();

    /** As far as this node has heard. */
    Optional<MetadataImage> image();

    /** The epoch in which this node leads the quorum, if it does. */
    Optional<Integer> leadsEpoch();

    void resign(int epoch);

    /** Once it has started. */
    Optional<BenchingController> voter();

    /** The size of all its copies. */
    long bytesHeld();

    /** How many copies it can keep open, beside the older segments that it holds. */
    int mostCopies();

    /** How many more it takes of pushes' logs. */
    int copiesForPushes();

    /** Whether it can open only a few more. */
    boolean isShortOfSegments();
}
