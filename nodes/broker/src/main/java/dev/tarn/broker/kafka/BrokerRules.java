package dev.tarn.broker.kafka;

import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** What the broker asks of Tarn before it saves or destroys a record. Any thread may call. */
public interface BrokerRules {
    /** Called once, just before the logs are opened. The broker is fenced until it returns. */
    void prepareFiles() throws IOException, InterruptedException;

    /** Called for each log once it is open, before Kafka may set it aside. If this throws, the node ends. */
    void checkOpened(UnifiedLog log);

    /** The same once they are all open, before the broker leads or follows. */
    void checkAllOpened(Set<TopicPartition> opened);

    /** How far the log's records are known to be saved. */
    long savedEnd(UnifiedLog log);

    /** If this throws, Kafka leaves the log as it is, and follows nobody until the partition's leader changes. */
    void checkTruncation(UnifiedLog log, long offset);

    /** Called just before a truncation that has passed that check. If this throws, the same happens. */
    void willTruncate(UnifiedLog log, long offset);

    EpochProofs confirmations();

    /** Runs a leader's append, and decides its time. */
    <T> T appendTimed(UnifiedLog log, MemoryRecords records, Function<MemoryRecords, T> append);

    /** Whether a leader may form {@linkplain SpanBatches spans}. */
    boolean allowsSpans();

    /** Whether a partition may save without a region, by a note of metadata that is new enough. If not, it is called back. */
    boolean isNoted(NoteWaiter waiter, Predicate<MetadataImage> isNewEnough);

    /** Why a leader may not append these records, if there is a reason. */
    Optional<ApiException> checkAppend(UnifiedLog log, MemoryRecords records);

    /** Why a leader may not trim a stream to this offset, if there is a reason. */
    Optional<String> checkTrim(TopicPartition partition, long offset);

    /** Called just before a leader or a follower appends them. */
    void willAppend(TopicPartition partition, Records records);

    /** Why so many bytes may not be appended to the partition's copy, if there is a reason. */
    Optional<String> takeRoom(TopicPartition partition, int bytes, boolean leading);

    /** Whether Kafka may delete the segments that it takes for trimmed or expired. */
    boolean mayDeleteSegments(UnifiedLog log);

    void noteRepair(TopicPartition partition, String what);
}
