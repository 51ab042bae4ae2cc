package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.known.KnownBug;
import dev.tarn.log.AttemptStamps;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class WriteOrderTest {
    private static final long FAR = 1;
    private static final long NEAR = 2;

    /** Stamps wrap round during each test. */
    private long nowMs = AttemptStamps.PERIOD_MS - 15;

    private final WriteOrder order = new WriteOrder(() -> nowMs);

    @Test
    void anAttemptIsPutOffOnlyIfAnotherWriterHasChangedItsKeySince() {
        int before = stamp();
        assertThat(appends(attempt(NEAR, RecordBatch.NO_PARTITION_LEADER_EPOCH, put("key"))))
                .isTrue();
        assertThat(appends(attempt(NEAR, before, put("key")))).isTrue();
        assertThat(appends(attempt(FAR, before, put("other")))).isTrue();
        assertThat(appends(attempt(FAR, before, put("key")))).isFalse();
        assertThat(appends(attempt(FAR, AttemptStamps.UNTIMED, put("key")))).isFalse();
        assertThat(appends(attempt(FAR, AttemptStamps.of(nowMs + 5_000), put("key"))))
                .isFalse();
        assertThat(appends(attempt(FAR, stamp(), put("key")))).isTrue();
    }

    @Test
    void aGraceLetsOnlyAPromptAttemptPass() {
        int before = AttemptStamps.of(nowMs, 400);
        assertThat(appends(attempt(NEAR, stamp(), put("key")))).isTrue();
        assertThat(appends(attempt(FAR, before, put("key")))).isTrue();
        nowMs += 400;
        assertThat(appends(attempt(FAR, before, put("key")))).isFalse();
    }

    @Test
    void aBatchFromTwoSecondsAwayGetsItsTurnAtItsThirdAttempt() {
        overtakeAFarBatchTwice();
        int third = stamp();
        nowMs += 1_000;
        assertThat(appends(attempt(NEAR, stamp(), put("key")))).isFalse();
        nowMs += 900;
        assertThat(appends(attempt(FAR, third, put("key")))).isTrue();
    }

    @Test
    @KnownBug(value = "H932", failsWith = "a near write while a far gateway has its turn")
    void nobodyWaitsForAFarGateway() {
        overtakeAFarBatchTwice();
        assertThat(appends(attempt(NEAR, stamp(), put("key"))))
                .as("a near write while a far gateway has its turn")
                .isTrue();
    }

    private void overtakeAFarBatchTwice() {
        for (int round = 0; round < 2; round++) {
            int before = stamp();
            assertThat(appends(attempt(NEAR, before, put("key")))).isTrue();
            nowMs += 1_900;
            assertThat(appends(attempt(FAR, before, put("key")))).isFalse();
        }
    }

    @Test
    void additionsPassEachOtherButNoPut() {
        int before = stamp();
        StreamRecord.Builder add = put("key").setAdd(FieldUpdates.getDefaultInstance());
        assertThat(appends(attempt(NEAR, before, add))).isTrue();
        assertThat(appends(attempt(FAR, before, add))).isTrue();
        assertThat(appends(attempt(NEAR, stamp(), put("key")))).isTrue();
        assertThat(appends(attempt(FAR, before, add))).isFalse();
    }

    @Test
    void aNearWriterWaitsOnlyForOneThatKeepsBeingOvertakenAndNotForEver() {
        for (int round = 0; round < WriteOrder.OVERTAKEN_FOR_A_TURN; round++) {
            int before = stamp();
            assertThat(appends(attempt(NEAR, before, put("key")))).isTrue();
            assertThat(appends(attempt(FAR, before, put("key")))).isFalse();
        }
        assertThat(appends(attempt(NEAR, stamp(), put("key")))).isFalse();
        nowMs += WriteOrder.TURN_MS;
        assertThat(appends(attempt(NEAR, stamp(), put("key")))).isTrue();
    }

    @Test
    void whatIsForgottenOrWasLedElsewhereMayHaveHadAnyKey() {
        int before = stamp();
        assertThat(appends(attempt(NEAR, before, put("key")))).isTrue();
        nowMs += WriteOrder.MEMORY_MS;
        assertThat(appends(attempt(NEAR, AttemptStamps.UNTIMED, put("own")))).isTrue();
        assertThat(appends(attempt(FAR, before, put("key")))).isFalse();

        MemoryRecords onItsWay = attempt(FAR, stamp(), put("key"));
        order.takeOver();
        assertThat(appends(onItsWay)).isFalse();
        assertThat(appends(attempt(FAR, stamp(), put("key")))).isTrue();
    }

    @Test
    void anAppendBetweenTheTwoChecksIsNoticed() {
        MemoryRecords slow = attempt(FAR, stamp(), put("key"));
        assertThat(order.objection(slow)).isEmpty();
        assertThat(appends(attempt(NEAR, stamp(), put("key")))).isTrue();
        assertThatThrownBy(() -> order.willAppend(slow)).isInstanceOf(RetriableException.class);
    }

    @Test
    void onASlowLogARepeatPassesAndAnOldBatchGetsItsTurnAtOnce() {
        MemoryRecords unanswered = attempt(3, stamp(), put("key"));
        assertThat(appends(unanswered)).isTrue();
        order.didAppend(unanswered);
        MemoryRecords far = attempt(FAR, stamp(), put("key"));
        assertThat(appends(attempt(NEAR, stamp(), put("key")))).isTrue();
        assertThat(appends(unanswered)).isTrue();

        assertThat(appends(far)).isFalse();
        nowMs += WriteOrder.PATIENCE_MS;
        assertThat(appends(far)).isFalse();
        assertThat(appends(attempt(NEAR, stamp(), put("key")))).isFalse();
    }

    private int stamp() {
        return AttemptStamps.of(nowMs);
    }

    private boolean appends(MemoryRecords attempt) {
        nowMs += 5;
        boolean admitted = order.objection(attempt).isEmpty();
        if (admitted) {
            order.willAppend(attempt);
        }
        nowMs += 5;
        return admitted;
    }

    private static MemoryRecords attempt(long writer, int stamp, StreamRecord.Builder write) {
        MemoryRecords records = MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                writer,
                (short) 0,
                0,
                new SimpleRecord(write.build().toByteArray()));
        records.batches().forEach(batch -> batch.setPartitionLeaderEpoch(stamp));
        return records;
    }

    private static StreamRecord.Builder put(String key) {
        return StreamRecord.newBuilder()
                .setFormat(1)
                .setKey(ByteString.copyFromUtf8(key))
                .setPut(ByteString.EMPTY);
    }
}
