package dev.tarn.broker;

import dev.tarn.broker.copy.Damage;
import dev.tarn.broker.copy.SegmentTruncation;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.broker.kafka.Placement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.LoggerFactory;

/** Mends the segment in which a running broker must drop unsaved records, so that its copy can go on following. */
record Truncations(NodeParts node, EmbeddedKafka kafka) {
    /** Ends the node if that takes more than a patch. Its next start replaces the copy's end, or all of it. */
    void prepare(UnifiedLog log, long offset) {
        Optional<String> left;
        try {
            left = mend(log, offset).map(Damage::toString);
        } catch (IOException failure) {
            left = Optional.of(failure.toString());
        } catch (InterruptedException closing) {
            throw new InterruptException(closing);
        }
        // A trim or a deletion can take the files away under the reading.
        if (left.isPresent()
                && kafka.log(log.topicPartition()).equals(Optional.of(log))
                && offset >= log.logStartOffset()
                && !Thread.currentThread().isInterrupted()) {
            LoggerFactory.getLogger(Truncations.class)
                    .error(
                            "{} ends, so that its next start repairs its copy of {}: {}",
                            node.self().name(),
                            log.topicPartition(),
                            left.get());
            Runtime.getRuntime().halt(1);
        }
    }

    private Optional<Damage> mend(UnifiedLog log, long offset) throws IOException, InterruptedException {
        TopicPartition partition = log.topicPartition();
        List<LogSegment> segments = log.logSegments(offset, offset + 1);
        if (segments.isEmpty() || offset < segments.getFirst().baseOffset()) {
            return Optional.empty();
        }
        LogSegment segment = segments.getFirst();
        long savedEnd = node.disk().inventory().savedEnd(log);
        Optional<Damage> unpatched = Optional.empty();
        while (true) {
            Optional<Damage> found = SegmentTruncation.prepare(segment, log.logStartOffset(), offset);
            // The scrubber may be at work in the same place, so only what is seen twice counts.
            if (found.isEmpty() || found.equals(unpatched)) {
                return found;
            }
            node.health().damaged(partition, found.get().toString());
            Optional<Placement.Copy> copy = kafka.placement().flatMap(placement -> placement.copy(partition));
            boolean patched = copy.isPresent()
                    && Repairs.patch(node, copy.get(), found.get(), savedEnd, OptionalInt.of(segment.size()));
            unpatched = patched ? Optional.empty() : found;
        }
    }
}
