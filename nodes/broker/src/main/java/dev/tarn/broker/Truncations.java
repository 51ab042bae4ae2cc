package dev.tarn.broker;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.broker.copy.Damage;
import dev.tarn.broker.copy.SegmentTruncation;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.broker.kafka.Restart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.LoggerFactory;

/** Mends the segment in which a running broker must drop unsaved records, so that its copy can go on following. */
record Truncations(NodeParts node, EmbeddedKafka kafka) {
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** Twice as long as a copy that doesn't follow takes to leave those in sync. */
    private static final int TRIES = 15;

    /** Throws if that takes more than a patch, so that only this copy stops following. It is then mended aside. */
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
            int epoch = kafka.leaderEpoch(log.topicPartition());
            Thread.ofPlatform().name("tarn-log-mend").daemon().start(() -> mendAside(log, offset, epoch));
            throw new IllegalStateException("This copy stops following until it is mended: " + left.get());
        }
    }

    /** A copy that Kafka still counts on can only be replaced whole, which takes a start. */
    private void mendAside(UnifiedLog log, long offset, int epoch) {
        TopicPartition partition = log.topicPartition();
        for (int tries = 0; tries < TRIES; tries++) {
            Uninterruptibles.sleepUninterruptibly(RETRY);
            if (kafka.leaderEpoch(partition) != epoch || !kafka.log(partition).equals(Optional.of(log))) {
                return;
            }
            try {
                if (!isHolder(partition) && kafka.followAgainAfter(partition, epoch, () -> dropDamage(log, offset))) {
                    return;
                }
            } catch (RuntimeException failure) {
                LoggerFactory.getLogger(Truncations.class).warn("Can't mend {} now: {}", partition, failure.toString());
            }
        }
        Restart.now("only a start can repair its copy of " + partition);
    }

    private boolean isHolder(TopicPartition partition) {
        return kafka.placement()
                .flatMap(known -> known.copy(partition).map(known::isHolder))
                .orElse(true);
    }

    /** Other copies have all saved records, and this one can't rejoin them until it has fetched those again. */
    private void dropDamage(UnifiedLog log, long offset) {
        TopicPartition partition = log.topicPartition();
        try {
            Optional<Damage> found = find(log, offset);
            if (found.isPresent()) {
                long end = kafka.truncateAnyway(partition, found.get().offset());
                node.disk().updateInventory(inventory -> inventory.cutAt(partition, end));
                node.health().repaired(partition);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static Optional<LogSegment> segmentAt(UnifiedLog log, long offset) {
        return log.logSegments(offset, offset + 1).stream()
                .findFirst()
                .filter(segment -> offset >= segment.baseOffset());
    }

    private static Optional<Damage> find(UnifiedLog log, long offset) throws IOException {
        Optional<LogSegment> segment = segmentAt(log, offset);
        return segment.isEmpty()
                ? Optional.empty()
                : SegmentTruncation.prepare(segment.get(), log.logStartOffset(), offset);
    }

    private Optional<Damage> mend(UnifiedLog log, long offset) throws IOException, InterruptedException {
        TopicPartition partition = log.topicPartition();
        long savedEnd = node.disk().inventory().savedEnd(log);
        Optional<Damage> unpatched = Optional.empty();
        while (true) {
            Optional<Damage> found = find(log, offset);
            // The scrubber may be at work in the same place, so only what is seen twice counts.
            if (found.isEmpty() || found.equals(unpatched)) {
                return found;
            }
            node.health().damaged(partition, found.get().toString());
            Optional<Placement.Copy> copy = kafka.placement().flatMap(placement -> placement.copy(partition));
            boolean patched = copy.isPresent()
                    && Repairs.patch(
                            node,
                            copy.get(),
                            found.get(),
                            savedEnd,
                            OptionalInt.of(
                                    segmentAt(log, offset).map(LogSegment::size).orElse(0)));
            unpatched = patched ? Optional.empty() : found;
        }
    }
}
