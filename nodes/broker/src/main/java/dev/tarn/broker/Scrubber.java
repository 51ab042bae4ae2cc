package dev.tarn.broker;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import dev.tarn.broker.copy.Damage;
import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.broker.copy.SegmentScrub;
import dev.tarn.broker.copy.TrimEraser;
import dev.tarn.broker.kafka.DiskScale;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.broker.kafka.Placement;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Goes over a running broker's files for ever. One thread reads every segment and mends what is wrong; another erases
 * trimmed records. Neither touches Kafka's own channels, which an interrupt would close.
 */
final class Scrubber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final Duration REST = Duration.ofSeconds(10);

    private static final int ERASE_BYTES_PER_SECOND = 32 << 20;

    private final NodeParts node;
    private final EmbeddedKafka kafka;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("tarn-log-scrub").daemon().factory());
    private final Pace scrubPace;
    private final Pace erasePace = new Pace(ERASE_BYTES_PER_SECOND);
    private final Map<TopicPartition, Long> erasedTo = new ConcurrentHashMap<>();
    // Only the scrubbing thread touches these.
    private final Stopwatch sinceFollowersSeen = Stopwatch.createStarted();
    private Map<Standing, Integer> followers = Map.of();

    private record Standing(UnifiedLog log, long offset) {}

    Scrubber(NodeParts node, EmbeddedKafka kafka) {
        this.node = node;
        this.kafka = kafka;
        scrubPace = new Pace(DiskScale.of(node.self().dir()).scrubBytesPerSecond());
    }

    void start() {
        threads.scheduleWithFixedDelay(this::scrubAll, 0, REST.toMillis(), TimeUnit.MILLISECONDS);
        threads.scheduleWithFixedDelay(this::eraseAll, 0, REST.toMillis(), TimeUnit.MILLISECONDS);
        threads.scheduleWithFixedDelay(this::keepSpare, 0, REST.toMillis(), TimeUnit.MILLISECONDS);
        threads.scheduleWithFixedDelay(
                () -> FinishedPushes.closeSegments(node, kafka.logs().orElse(List.of())),
                0,
                REST.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    private void keepSpare() {
        try {
            node.dir().spare().keep();
        } catch (IOException failure) {
            LOG.warn("Making the spare file will be tried again: {}", failure.toString());
        }
    }

    private void scrubAll() {
        Map<TopicPartition, Held> held = node.disk().inventory().copies();
        node.health()
                .forgetUnless(partition -> held.containsKey(partition) || partition.equals(MetadataScrub.PARTITION));
        try {
            new MetadataScrub(node, kafka, scrubPace).run();
            for (UnifiedLog log : kafka.logs().orElse(List.of())) {
                Held range = held.get(log.topicPartition());
                if (range != null && scrub(log, range.end())) {
                    node.health().repaired(log.topicPartition());
                }
            }
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the log is sound now. */
    private boolean scrub(UnifiedLog log, long savedEnd) throws InterruptedException {
        List<LogSegment> segments = log.logSegments();
        boolean sound = true;
        for (int i = 0; i < segments.size(); i++) {
            sound &= scrub(log, segments, i, savedEnd);
            if (sinceFollowersSeen.elapsed().compareTo(REST) > 0) {
                sinceFollowersSeen.reset().start();
                scrubWhereFollowersAreStuck();
            }
        }
        return sound;
    }

    /** A follower can't get past damage in its leader's copy, and a whole round may take hours. */
    private void scrubWhereFollowersAreStuck() throws InterruptedException {
        Map<Standing, Integer> now = new HashMap<>();
        for (UnifiedLog log : kafka.logs().orElse(List.of())) {
            for (long offset : kafka.followersBehind(log)) {
                Standing standing = new Standing(log, offset);
                int seenBefore = followers.getOrDefault(standing, 0);
                now.put(standing, seenBefore + 1);
                // Only once, since it may simply be down.
                if (seenBefore == 1) {
                    long savedEnd = log.highWatermark();
                    List<LogSegment> rest = log.logSegments(offset, Long.MAX_VALUE);
                    if (!rest.isEmpty() && scrub(log, rest, 0, savedEnd)) {
                        node.health().repaired(log.topicPartition());
                    }
                }
            }
        }
        followers = now;
    }

    private boolean scrub(UnifiedLog log, List<LogSegment> segments, int index, long savedEnd)
            throws InterruptedException {
        LogSegment segment = segments.get(index);
        boolean finished = index + 1 < segments.size();
        long end = finished ? Math.min(savedEnd, segments.get(index + 1).baseOffset()) : savedEnd;
        try {
            return scrub(log, segment, end, finished);
        } catch (IOException | RuntimeException failure) {
            if (threads.isShutdown()) {
                throw new InterruptedException();
            }
            boolean live = isLive(log, segment);
            if (live) {
                node.health().damaged(log.topicPartition(), "a restart must replace it: " + failure);
            }
            return !live;
        }
    }

    private boolean scrub(UnifiedLog log, LogSegment segment, long end, boolean finished)
            throws IOException, InterruptedException {
        SegmentScrub found = SegmentScrub.of(segment, log.logStartOffset(), end, finished, scrubPace);
        while (found.damage().isPresent() || !found.fixes().isEmpty()) {
            // A trim or a truncation may have changed the files under the reading, so only what is seen twice counts.
            SegmentScrub again = SegmentScrub.of(segment, log.logStartOffset(), end, finished, scrubPace);
            if (!isLive(log, segment)) {
                return true;
            }
            if (again.equals(found) && !mend(log.topicPartition(), found, segment.size())) {
                return false;
            }
            found = again;
        }
        return true;
    }

    private boolean isLive(UnifiedLog log, LogSegment segment) {
        return kafka.logs().orElse(List.of()).contains(log) && log.logSegments().contains(segment);
    }

    private boolean mend(TopicPartition partition, SegmentScrub found, int size)
            throws IOException, InterruptedException {
        if (found.damage().isPresent()) {
            Damage damage = found.damage().get();
            node.health().damaged(partition, damage.toString());
            Optional<Placement.Copy> copy = kafka.placement().flatMap(placement -> placement.copy(partition));
            return copy.isPresent() && Repairs.patch(node, copy.get(), damage, OptionalInt.of(size));
        }
        for (SegmentScrub.IndexFix fix : found.fixes()) {
            node.health().damaged(partition, fix.index().getFileName() + " has wrong entries");
            fix.apply();
        }
        return true;
    }

    /** By the inventory, whose start can't fall again in a crash. */
    private void eraseAll() {
        Map<TopicPartition, Held> held = node.disk().inventory().copies();
        erasedTo.keySet().retainAll(held.keySet());
        held.forEach((partition, range) -> {
            try {
                if (range.start() > erasedTo.getOrDefault(partition, 0L)) {
                    for (KafkaSegment first : node.files().copy(partition).segmentsFrom(range.start()).stream()
                            .limit(1)
                            .toList()) {
                        TrimEraser.erase(first, range.start(), erasePace);
                    }
                    erasedTo.put(partition, range.start());
                }
            } catch (IOException | RuntimeException failure) {
                if (!threads.isShutdown()) {
                    LOG.warn(
                            "Erasing the trimmed records of {} will be tried again: {}", partition, failure.toString());
                }
            }
        });
    }

    /** The copy's first segment has no record below this offset. */
    long erasedTo(TopicPartition partition) {
        return erasedTo.getOrDefault(partition, 0L);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    /** Sleeps once for many small batches. */
    private static final class Pace implements IntConsumer {
        private static final int STEP_BYTES = 1 << 20;

        private final RateLimiter limiter;
        private int owed;

        Pace(int bytesPerSecond) {
            limiter = RateLimiter.create(bytesPerSecond);
        }

        @Override
        public void accept(int bytes) {
            owed += bytes;
            if (owed >= STEP_BYTES) {
                limiter.acquire(owed);
                owed = 0;
            }
        }
    }
}
