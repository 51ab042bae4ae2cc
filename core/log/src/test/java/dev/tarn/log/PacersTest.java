package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.junit.jupiter.api.Test;

/** 276 tasks push to 12 leaders, of which the first has less than half the speed of the others. */
class PacersTest {
    private static final int LEADERS = 12;
    private static final int BLOCK_BYTES = 200_000;
    private static final double SLOW_BYTES_PER_SECOND = 16e6;
    private static final double SECONDS = 120;

    private final List<PartitionInfo> partitions = IntStream.range(0, LEADERS)
            .mapToObj(i -> new PartitionInfo("push", i, new Node(i, "log" + i, 1), null, null))
            .toList();
    private final MockProducer<byte[], byte[]> producer = new MockProducer<>() {
        @Override
        public List<PartitionInfo> partitionsFor(String topic) {
            return partitions;
        }
    };
    private final Random random = new Random(1);
    private final double[] freeAt = new double[LEADERS];
    private final Queue<Sent> inFlight = new PriorityQueue<>(Comparator.comparingDouble(Sent::savedAt));

    private record Sent(Task by, Pacer pacer, double at, double savedAt) {}

    private final class Task {
        final Pacers pacers = new Pacers();
        int next = random.nextInt(LEADERS);

        void send(double now) {
            while (pacers.of(producer, "push", next).hasRoom()) {
                Pacer pacer = pacers.of(producer, "push", next);
                pacer.sent(BLOCK_BYTES);
                freeAt[next] = Math.max(freeAt[next], now) + BLOCK_BYTES / (next == 0 ? SLOW_BYTES_PER_SECOND : 40e6);
                inFlight.add(new Sent(this, pacer, now, freeAt[next] + 0.1));
                next = random.nextInt(LEADERS);
            }
        }
    }

    @Test
    void theSlowestLeadersFollowersStayInSyncAndItIsKeptBusy() {
        IntStream.range(0, 276).forEach(task -> new Task().send(0));
        double longestQueue = 0;
        double savedBytes = 0;
        for (double now = 0; now < SECONDS; savedBytes += BLOCK_BYTES) {
            longestQueue = Math.max(longestQueue, freeAt[0] - now);
            Sent first = inFlight.remove();
            now = first.savedAt;
            first.pacer.saved(BLOCK_BYTES, (long) ((now - first.at) * 1e9));
            first.by.send(now);
        }
        assertThat(longestQueue).isLessThan(5);
        assertThat(savedBytes / SECONDS).isGreaterThan(0.95 * LEADERS * SLOW_BYTES_PER_SECOND);
    }
}
