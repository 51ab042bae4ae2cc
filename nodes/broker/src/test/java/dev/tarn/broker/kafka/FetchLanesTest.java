package dev.tarn.broker.kafka;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class FetchLanesTest {
    private static final String STREAM = "tarn-c-stream-0000000000000001";
    private static final String PUSH = "tarn-c-batch-0000000000000001-0000000000000002";
    private static final int FULL = FetchLanes.LARGEST_ANSWER_BYTES;

    private long nowMs;
    private int reassignments;
    private FetchLanes lanes = new FetchLanes(4L << 30, () -> nowMs, () -> reassignments++);

    @Test
    void onlyAFetcherThatCanBeHandedNothingWaitsLong() {
        long[] now = {0};
        FetchLanes own = new FetchLanes(8L << 30, () -> now[0], () -> {});
        TopicPartition stream = new TopicPartition("stream", 0);
        TopicPartition behind = new TopicPartition("stream", 1);
        own.add(Map.of(stream, 1, behind, 1));
        assertThat(own.mayWaitLong(1, 0)).isTrue();
        own.caughtUpBy(behind, 4 << 20);
        assertThat(own.mayWaitLong(1, 0)).as("beside a refill").isFalse();
        own.answered(1, own.fetcherOf(behind), 1 << 19, 0);
        own.refilled(behind);
        assertThat(own.mayWaitLong(1, 0)).isTrue();
        now[0] += 2_000;
        own.answered(1, 0, 4 << 20, 2_000);
        assertThat(own.mayWaitLong(1, 0)).as("in a wide lane").isFalse();
    }

    @Test
    void aBusyPushSpreadsEvenlyOverFetchersOfItsOwn() {
        var stream = add(STREAM, 12, 1);
        var push = add(PUSH, 48, 1);
        pushBeside(stream, push, 80, 5_000);
        assertThat(fetchers(push).values()).hasSize(16).containsOnly(3L);
        assertThat(fetchers(stream).keySet())
                .hasSize(1)
                .doesNotContainAnyElementsOf(fetchers(push).keySet());
    }

    @Test
    void aPushGivesUpConnectionsWhileTheStreamIsDelayedAndThenRegainsThem() {
        var stream = add(STREAM, 12, 2);
        var push = add(PUSH, 48, 1);
        pushBeside(stream, push, 80, 5_000);
        pushBeside(stream, push, 300, 3_000);
        assertThat(fetchers(push)).hasSize(1);
        pushBeside(stream, push, 80, 60_000);
        assertThat(fetchers(push)).hasSize(16);
    }

    @Test
    void idleLanesEndUpWithOneFetcher() {
        var stream = add(STREAM, 12, 1);
        var push = add(PUSH, 48, 1);
        fill(stream, 4_000);
        answer(push, FULL);
        assertThat(fetchers(stream)).hasSize(12);
        idle(stream);
        idle(push);
        assertThat(fetchers(stream)).hasSize(1).doesNotContainKey(FetchLanes.RESTING);
        assertThat(fetchers(push)).containsOnlyKeys(FetchLanes.RESTING);
        int before = reassignments;
        idle(stream);
        idle(push);
        assertThat(reassignments).isEqualTo(before);
    }

    @Test
    void aStreamKeepsItsWarmConnectionThroughShortBacklogs() {
        var stream = add(STREAM, 12, 1);
        var push = add(PUSH, 48, 1);
        for (int stall = 0; stall < 5; stall++) {
            fill(stream, 1_000);
            pushBeside(stream, push, 80, 6_000);
        }
        assertThat(fetchers(stream)).hasSize(1);
    }

    @Test
    void aLeadersWaitForRecordsIsNoDelay() {
        var stream = add(STREAM, 12, 1);
        var push = add(PUSH, 48, 1);
        pushBeside(stream, push, 30, 5_000);
        for (int i = 0; i < 20; i++, nowMs += 200) {
            answer(push, FULL);
            lanes.answered(0, 0, 0, 200);
        }
        assertThat(fetchers(push)).hasSize(16);
    }

    @Test
    void aNewPushOrAnyRecordEndsTheRest() {
        var push = add(PUSH, 4, 1);
        idle(push);
        answer(push, 100);
        assertThat(fetchers(push)).doesNotContainKey(FetchLanes.RESTING);
        idle(push);
        assertThat(fetchers(add(PUSH.replace('2', '3'), 4, 1))).doesNotContainKey(FetchLanes.RESTING);
    }

    @Test
    void aCopyThatIsFarBehindLeavesTheLiveLaneUntilItIsRefilled() {
        var stream = add(STREAM, 2, 1);
        lanes.caughtUpBy(stream.getFirst(), 1000);
        assertThat(fetchers(stream)).hasSize(1);
        lanes.caughtUpBy(stream.getFirst(), FULL);
        assertThat(FetchLanes.isRefilling(lanes.fetcherOf(stream.getFirst()))).isTrue();
        assertThat(fetchers(stream)).hasSize(2);
        lanes.refilled(stream.getFirst());
        assertThat(fetchers(stream)).hasSize(1);
    }

    @Test
    void theAnswersOfManyLeadersFitTheHeap() {
        lanes = new FetchLanes(1L << 30, () -> nowMs, () -> {});
        var push = add(PUSH, 1024, 8);
        answer(push, FULL);
        assertThat(fetchers(push)).hasSize(2);
    }

    private List<TopicPartition> add(String topic, int count, int leaders) {
        var partitions = IntStream.range(0, count)
                .mapToObj(n -> new TopicPartition(topic, n))
                .toList();
        lanes.add(Maps.toMap(partitions, partition -> partition.partition() % leaders));
        return partitions;
    }

    private void answer(List<TopicPartition> partitions, int bytes) {
        lanes.answered(0, lanes.fetcherOf(partitions.getFirst()), bytes, 0);
    }

    private void pushBeside(List<TopicPartition> stream, List<TopicPartition> push, long streamTakesMs, long forMs) {
        for (long untilMs = nowMs + forMs; nowMs < untilMs; nowMs += 100) {
            answer(push, FULL);
            lanes.answered(0, lanes.fetcherOf(stream.getFirst()), 1000, streamTakesMs);
        }
    }

    private void fill(List<TopicPartition> partitions, long forMs) {
        for (long untilMs = nowMs + forMs; nowMs < untilMs; ) {
            nowMs += 250;
            lanes.answered(0, lanes.fetcherOf(partitions.getFirst()), FULL, 250);
        }
    }

    private void idle(List<TopicPartition> partitions) {
        for (int i = 0; i < 2; i++) {
            nowMs += FetchLanes.CALM_MS;
            answer(partitions, 0);
        }
    }

    private Map<Integer, Long> fetchers(List<TopicPartition> partitions) {
        return partitions.stream().collect(groupingBy(lanes::fetcherOf, counting()));
    }
}
