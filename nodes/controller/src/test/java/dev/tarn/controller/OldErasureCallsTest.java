package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.DATASET_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Erase;
import dev.tarn.proto.Exported;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.control.Lineage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The calls by which a command of release 0.4.0 would erase live keys, or bring erased ones back. */
class OldErasureCallsTest {
    private final FakeCluster cluster = new FakeCluster();

    @BeforeEach
    void erase() {
        create(FakeCluster.command());
        call(Call.newBuilder()
                .setErase(Erase.newBuilder()
                        .setDatasetId(DATASET_ID)
                        .setKeys(KeyPrints.newBuilder()
                                .addPrints(KeyPrint.newBuilder().setDigest(1)))));
    }

    @Test
    void itCannotCopyALedger() {
        Call.Builder end = Call.newBuilder().setFindLedgerEnd(DATASET_ID);
        assertThatThrownBy(() -> call(end)).hasMessageContaining("release 0.4.0");
        assertThat(call(end.setKnownFormat(5)).getErasureReport().getNumber()).isPositive();
    }

    @Test
    void itCannotPushTheBatchOfADatasetWithErasures() {
        Command.Builder copy = Command.newBuilder().setDataset("copy").setDatasetId(DATASET_ID + 1);
        create(copy);
        copy.setBeginPush(BeginPush.newBuilder()
                        .setPushId(1)
                        .setExported(Exported.newBuilder().setDatasetId(DATASET_ID)))
                .setSeen(Lineage.position(cluster.state()).toBuilder().setKnownFormat(4));
        assertThatThrownBy(() -> call(Call.newBuilder().setCommand(copy))).hasMessageContaining("release 0.4.0");
        copy.getSeenBuilder().setKnownFormat(5);
        assertThat(call(Call.newBuilder().setCommand(copy)).getCommandOffset()).isPositive();
    }

    private void create(Command.Builder dataset) {
        cluster.run(dataset.setCreateDataset(
                CreateDataset.newBuilder().setSpec(DatasetSpec.newBuilder().setPartitions(1))));
    }

    private Reply call(Call.Builder call) {
        return cluster.join(
                cluster.call(cluster.state().getRegionsOrThrow("east").getControllerAddress(), call.build(), 10_000));
    }
}
