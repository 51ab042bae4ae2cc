package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class UserAppendsTest {
    private static final Topic STREAM = Topic.stream(1);
    private static final StreamRecord WRITE = StreamRecord.newBuilder()
            .setFormat(1)
            .setKey(ByteString.copyFromUtf8("k"))
            .setDelete(true)
            .setExpiry(ExpiryLimit.getDefaultInstance())
            .build();

    private final Dataset.Builder dataset = Dataset.newBuilder()
            .setId(1)
            .setTopicId(2)
            .setSpec(DatasetSpec.newBuilder().setName("d").setTtlMs(1000));
    private final byte[] mark = StreamMarks.heartbeat(dataset.build());

    @Test
    void noRecordOfAUserExpiresValues() {
        assertThat(objection(STREAM, mark, WRITE.toByteArray(), new byte[] {-1}))
                .isEmpty();
        for (ExpiryLimit.Builder limit : Arrays.asList(
                ExpiryLimit.newBuilder().setUntilMs(1), ExpiryLimit.newBuilder().setRequired(true))) {
            byte[] forged = WRITE.toBuilder().setExpiry(limit).build().toByteArray();
            assertThat(objection(STREAM, mark, forged)).isPresent();
            assertThat(objection(Topic.stream(9), forged))
                    .as("in a dataset that the node has yet to hear of")
                    .isPresent();
        }
    }

    @Test
    void noRecordOfAUserClaimsAStepOfTheTime() {
        assertThat(objection(STREAM, WRITE.toByteArray(), StreamMarks.step(Long.MAX_VALUE)))
                .isPresent();
        StreamRecord steady = StreamRecord.newBuilder()
                .setFormat(5)
                .setHeartbeat(true)
                .setSteady(true)
                .build();
        assertThat(objection(STREAM, WRITE.toByteArray(), steady.toByteArray())).isPresent();
    }

    @Test
    void noRecordOfAUserErasesAKey() {
        KeyPrints keys = KeyPrints.newBuilder()
                .addPrints(KeyPrint.newBuilder().setScreen(1).setDigest(2))
                .build();
        assertThat(objection(STREAM, WRITE.toByteArray(), StreamMarks.erasing(keys)))
                .isPresent();
    }

    @Test
    void noRecordOfAUserAcceptsALoss() {
        assertThat(objection(STREAM, StreamMarks.checkLosses(dataset.build()))).isEmpty();
        assertThat(objection(
                        STREAM, WRITE.toBuilder().setAcceptsLoss(true).build().toByteArray()))
                .isPresent();
        StreamRecord acceptance = StreamRecord.newBuilder()
                .setHeartbeat(true)
                .setAcceptsLoss(true)
                .setLossesAccepted(9)
                .build();
        assertThat(objection(STREAM, mark, acceptance.toByteArray())).isPresent();
    }

    @Test
    void aDatasetThatRefusesWritesTakesOnlyCuts() {
        dataset.setLogFault(LogFault.newBuilder().setKind(LogFault.Kind.UNSAFE).setMessage("it is full"));
        assertThat(objection(STREAM, mark, mark)).isEmpty();
        assertThat(objection(STREAM, mark, WRITE.toByteArray())).hasValue("Dataset d takes no writes: it is full");
    }

    /** H1938. */
    @Test
    void aDatasetThatRefusesWritesTakesAnAdminsRestore() {
        dataset.setLogFault(LogFault.newBuilder().setKind(LogFault.Kind.UNSAFE).setMessage("it is full"));
        MemoryRecords marks = MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(MarkRecords.restoring(dataset.build(), List.of(), List.of())));

        assertThat(UserAppends.objection(state(), STREAM, marks, () -> false)).isPresent();
        assertThat(UserAppends.objection(state(), STREAM, marks, () -> true)).isEmpty();
    }

    @Test
    void onlyAPushThatIsBeingWrittenTakesBlocks() {
        dataset.addPushes(Push.newBuilder().setId(1).setStage(Push.Stage.WRITING))
                .addPushes(Push.newBuilder().setId(2).setStage(Push.Stage.SEALED))
                .addPushes(Push.newBuilder().setId(3).setStage(Push.Stage.ACTIVATED))
                .addPushes(
                        Push.newBuilder().setId(4).setStage(Push.Stage.WRITING).setCheckpointOf(1));
        assertThat(objection(Topic.batch(1, 1), mark)).isEmpty();
        for (long push = 2; push <= 4; push++) {
            assertThat(objection(Topic.batch(1, push), mark)).isPresent();
        }
    }

    @Test
    void compressionHidesNothing() {
        MemoryRecords packed = MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(mark));
        assertThat(UserAppends.objection(state(), STREAM, packed, () -> false)).isPresent();
    }

    private Optional<String> objection(Topic topic, byte[]... values) {
        SimpleRecord[] records = Arrays.stream(values).map(SimpleRecord::new).toArray(SimpleRecord[]::new);
        return UserAppends.objection(state(), topic, MemoryRecords.withRecords(Compression.NONE, records), () -> false);
    }

    private ClusterState state() {
        return ClusterState.newBuilder().putDatasets("d", dataset.build()).build();
    }
}
