package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.kafka.WaitingFetches.Ask;
import dev.tarn.broker.kafka.WaitingFetches.Fetch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.server.purgatory.TopicPartitionOperationKey;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogReadResult;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each record is one byte. */
class WaitingFetchesTest {
    private static final int PARTITIONS = 2_000;
    private static final long FOR_EVER_MS = 600_000;

    private long nowMs;
    private final WaitingFetches waiting = new WaitingFetches(1, () -> nowMs);
    private final int[] ends = new int[PARTITIONS];
    private final int[] positions = new int[PARTITIONS];
    private int failing = -1;
    private int reads;
    private Runnable afterFirstRead = () -> {};

    @AfterEach
    void stop() throws Exception {
        waiting.shutdown();
    }

    @Test
    void aMoveCostsOneReadAndTheLastIsNotMissed() {
        var answer = fetch(PARTITIONS, FOR_EVER_MS);
        IntStream.range(1, PARTITIONS).forEach(this::append);
        assertThat(answer).isNotDone();
        append(0);
        assertThat(answer.getNow(null)).hasSize(PARTITIONS).allMatch(read -> read.highWatermark() == 1);
        append(0);
        assertThat(reads).isEqualTo(3 * PARTITIONS);
    }

    @Test
    void quietPartitionsAreReadOnlyNowAndThen() {
        fetch(1, 0).join();
        append(7);
        assertThat(fetch(1, 0).join().get(7).highWatermark()).isOne();
        assertThat(reads).isEqualTo(PARTITIONS + 1);
        positions[7] = 1;
        nowMs += WaitingFetches.READERS_QUIET_MS;
        fetch(1, 0).join();
        assertThat(reads).isEqualTo(2 * PARTITIONS + 1);
        positions[7] = 0;
        assertThat(fetch(1, 0).join().get(7).info().records.sizeInBytes()).isOne();
    }

    @Test
    void aMoveJustAfterTheFirstReadIsNeitherMissedNorRememberedAsQuiet() {
        afterFirstRead = () -> append(3);
        assertThat(fetch(1, FOR_EVER_MS).getNow(null).get(3).highWatermark()).isOne();
    }

    @Test
    void oneRequestsAppendsLeaveInOneAnswer() {
        var answer = fetch(1, FOR_EVER_MS);
        waiting.willMove(new TopicPartition("topic", 3));
        waiting.willMove(new TopicPartition("topic", 4));
        assertThat(answer).isNotDone();
        ends[4]++;
        append(3);
        assertThat(answer.getNow(null).subList(3, 5))
                .allMatch(read -> read.info().records.sizeInBytes() == 1);
    }

    @Test
    void anErrorOrTheTimeEndsTheWait() {
        assertThat(fetch(1, 50)).succeedsWithin(Duration.ofSeconds(20));
        var answer = fetch(1, FOR_EVER_MS);
        failing = 5;
        waiting.checkAndComplete(new TopicPartitionOperationKey("topic", 5));
        assertThat(answer.getNow(null).get(5).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    private void append(int partition) {
        ends[partition]++;
        waiting.checkAndComplete(new TopicPartitionOperationKey("topic", partition));
    }

    private CompletableFuture<List<LogReadResult>> fetch(int minBytes, long waitMs) {
        List<Ask> asks = IntStream.range(0, PARTITIONS)
                .mapToObj(i -> new Ask(
                        new TopicIdPartition(Uuid.ONE_UUID, i, "topic"),
                        new FetchRequest.PartitionData(Uuid.ONE_UUID, positions[i], 0, 100, Optional.empty())))
                .toList();
        CompletableFuture<List<LogReadResult>> answer = new CompletableFuture<>();
        waiting.fetch(
                new Fetch("reader", false, asks, minBytes, waitMs, (some, again) -> {
                    List<LogReadResult> found = some.stream().map(this::read).toList();
                    if (!again) {
                        afterFirstRead.run();
                    }
                    return found;
                }),
                answer::complete);
        return answer;
    }

    private LogReadResult read(Ask ask) {
        reads++;
        if (ask.partition().partition() == failing) {
            return new LogReadResult(Errors.NOT_LEADER_OR_FOLLOWER);
        }
        int end = ends[ask.partition().partition()];
        MemoryRecords records =
                MemoryRecords.readableRecords(ByteBuffer.allocate((int) (end - ask.from().fetchOffset)));
        return new LogReadResult(
                new FetchDataInfo(new LogOffsetMetadata(ask.from().fetchOffset), records),
                Optional.empty(),
                end,
                0,
                end,
                0,
                0,
                OptionalLong.empty(),
                Errors.NONE);
    }
}
