package dev.tarn.broker;

import dev.tarn.broker.kafka.DiskScale;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.broker.kafka.EmbeddedKafka.Progress;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.broker.kafka.Placement.Copy;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.LoggerFactory;

/**
 * Limits the rate at which a node fetches the copies that are out of sync, since that takes the same disks and links
 * as live writes. A copy for which writes are waiting isn't limited, nor is the control log.
 */
final class CatchUp implements AutoCloseable {
    private static final long PERIOD_MS = 200;
    private static final int PERIODS_PER_REVIEW = 10;

    private static final long HIGHEST_BYTES_PER_SECOND = 8L << 30;

    private final KafkaLayout layout;
    private final EmbeddedKafka kafka;
    private final long floor;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tarn-log-catch-up").daemon().factory());
    private Set<TopicPartition> limited = Set.of();
    private Map<TopicPartition, Progress> progress = Map.of();
    private long bytesPerSecond;
    private int periods;

    /** The floor, or more where that is needed to fetch twice as fast as the copies are written to. */
    static long review(long bytesPerSecond, long floor, long recordsFetched, long recordsWritten) {
        if (2 * recordsWritten > recordsFetched) {
            return Math.min(HIGHEST_BYTES_PER_SECOND, 2 * bytesPerSecond);
        }
        return 4 * recordsWritten <= recordsFetched ? Math.max(floor, bytesPerSecond / 2) : bytesPerSecond;
    }

    CatchUp(KafkaLayout layout, EmbeddedKafka kafka, DiskScale disk) {
        floor = disk.refillBytesPerSecond(Runtime.getRuntime().availableProcessors());
        bytesPerSecond = floor;
        this.layout = layout;
        this.kafka = kafka;
    }

    void start() {
        thread.scheduleWithFixedDelay(this::adjust, 0, PERIOD_MS, TimeUnit.MILLISECONDS);
    }

    /** Each time, since Kafka lifts the limits whenever it reads a setting. */
    private void adjust() {
        try {
            Set<TopicPartition> before = limited;
            limited = kafka.placement().stream()
                    .flatMap(known -> known.outOfSync().stream().filter(copy -> canWait(known, copy)))
                    .map(Copy::partition)
                    .collect(Collectors.toSet());
            if (++periods % PERIODS_PER_REVIEW == 0) {
                reviewRate();
            }
            List<String> topics =
                    before.stream().map(TopicPartition::topic).distinct().toList();
            kafka.limitFetching(limited, topics, bytesPerSecond);
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(CatchUp.class).warn("Can't limit the catching up: {}", failure.toString());
        }
    }

    private void reviewRate() {
        Map<TopicPartition, Progress> now = new HashMap<>();
        limited.forEach(partition -> kafka.progress(partition).ifPresent(made -> now.put(partition, made)));
        long fetched = 0;
        long written = 0;
        for (var copy : now.entrySet()) {
            Progress before = progress.getOrDefault(copy.getKey(), copy.getValue());
            fetched += copy.getValue().end() - before.end();
            written += copy.getValue().leaderEnd() - before.leaderEnd();
        }
        progress = now;
        bytesPerSecond = review(bytesPerSecond, floor, fetched, written);
    }

    private boolean canWait(Placement known, Copy copy) {
        return known.canSave(copy) && !layout.parse(copy.partition().topic()).equals(Optional.of(Topic.CONTROL));
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
