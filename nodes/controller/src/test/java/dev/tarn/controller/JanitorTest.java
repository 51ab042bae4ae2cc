package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.DATASET;
import static dev.tarn.controller.FakeCluster.DATASET_ID;
import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.Topic;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.ControlFold;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which topics go, and which stay. */
class JanitorTest {
    private static final Topic STREAM = Topic.stream(DATASET_ID);
    private static final Nothing NOTHING = Nothing.getDefaultInstance();

    private final FakeCluster cluster = new FakeCluster();

    @BeforeEach
    void createDataset() {
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1))));
        cluster.run(command().setOpenStream(NOTHING));
    }

    private Set<Topic> topics() {
        return cluster.join(cluster.admin.topics());
    }

    @Test
    void aPushWithoutAnIdMakesNoTopic() {
        cluster.log.stall(STREAM, 0);
        assertThatThrownBy(() -> cluster.run(
                        command().setBeginPush(BeginPush.newBuilder().setTimeMs(cluster.wallMs()))))
                .hasMessageContaining("other than 0");
        assertThat(topics()).containsExactlyInAnyOrder(Topic.CONTROL, STREAM);
    }

    @Test
    void aTopicOfPushZeroGoesAlone() {
        cluster.join(cluster.admin.create(Topic.batch(DATASET_ID, 0), 1));
        cluster.loop.runFor(150_000);
        assertThat(topics()).containsExactlyInAnyOrder(Topic.CONTROL, STREAM);
        assertThat(cluster.state().getRetiredIdsList()).isEmpty();
    }

    @Test
    void aClusterThatHasRetiredIdZeroKeepsItsStreamsAndDeletesByName() {
        Decision retire = Decision.newBuilder()
                .setRegion("east")
                .setTerm(cluster.state().getRegionsOrThrow("east").getTerm())
                .setRetireId(0)
                .build();
        cluster.join(cluster.admin.append(
                Topic.CONTROL, 0, ControlFold.record(retire).toByteArray()));
        cluster.loop.runFor(20_000);
        assertThat(cluster.state().getRetiredIdsList()).containsExactly(0L);
        assertThat(topics()).contains(STREAM);

        cluster.run(Command.newBuilder().setDataset(DATASET).setDeleteDataset(NOTHING));
        assertThat(cluster.state().getDatasetsMap()).isEmpty();
    }

    @Test
    void aDeleteIsNotDoneWhileTheStreamCanStillSave() {
        cluster.deletesFail = true;
        for (int tries = 0; tries < 2; tries++) {
            assertThatThrownBy(() -> cluster.run(command().setDeleteDataset(NOTHING)))
                    .isInstanceOfSatisfying(
                            TarnException.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
        }
        cluster.deletesFail = false;
        cluster.run(command().setDeleteDataset(NOTHING));
        assertThat(topics()).containsExactly(Topic.CONTROL);
    }

    @Test
    void theTopicOfAPushThatIsForgottenGoes() {
        cluster.deletesFail = true;
        for (long push = 1; push <= 12; push++) {
            cluster.run(command().setBeginPush(cluster.atCut().setPushId(push)));
            cluster.join(cluster.admin.append(Topic.batch(DATASET_ID, push), 0, new byte[1]));
            cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(push)));
        }
        cluster.deletesFail = false;
        cluster.loop.runFor(150_000);
        assertThat(topics()).containsExactlyInAnyOrder(Topic.CONTROL, STREAM);
        assertThat(cluster.dataset().getForgottenPushesList()).isEmpty();
    }
}
