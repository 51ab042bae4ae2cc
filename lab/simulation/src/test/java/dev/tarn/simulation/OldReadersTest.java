package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Exported;
import dev.tarn.proto.FetchBase;
import dev.tarn.proto.ScanRows;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.space.ServerDisk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 knows nothing of the notes in the restored backup of a patched version. */
class OldReadersTest {
    @Test
    void itsEmbeddedReadersAndExportsGetNoRows() {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1);
            readsOf(quiet, 4).forEach(quiet::callServer);

            restoreNotes(quiet);

            readsOf(quiet, StreamRecords.FORMAT).forEach(quiet::callServer);
            assertThat(readsOf(quiet, 4))
                    .allSatisfy(call ->
                            assertThatThrownBy(() -> quiet.callServer(call)).hasStackTraceContaining("release 0.4.0"));
            assertThat(quiet.stateOfLastRelease()
                            .getDatasetsOrThrow(Rows.DATASET)
                            .getPushesList()
                            .getLast()
                            .getRestored())
                    .as("what stops its export of the batch")
                    .isTrue();
        });
    }

    @Test
    void itsServerThatMissedTheUpgradeFoldsTheStreamAgainOnceItIsUpgraded() {
        Quiet.play(quiet -> {
            restoreNotes(quiet);
            quiet.put(1, 7);
            quiet.runFor(2_000);
            ClusterState saved = quiet.stateOfLastRelease();
            SimServer late = quiet.servers().getLast();
            late.crash();
            Path folded;
            try (ServerDisk disk = ServerDisk.open(late.disk.dir(), quiet.world.cluster.id(), late.config.name())) {
                disk.save(saved);
                folded = disk.streamDir(new ReplicaId(quiet.dataset().getId(), 0))
                        .resolve("by-old-rules");
            }
            assertThat(folded.toFile().mkdir()).isTrue();
            late.start();
            quiet.runFor(10_000);

            assertThat(folded).doesNotExist();
            assertThat(quiet.ask(late, 1).stamp()).isEqualTo(7);
        });
    }

    private static void restoreNotes(Quiet quiet) {
        quiet.push(
                AsOf.restoring(Exported.newBuilder()
                        .setAsOfMs(0)
                        .setEventsNotedBeforeMs(1)
                        .build()),
                2);
    }

    static List<Call.Builder> readsOf(Quiet quiet, int format) {
        long id = quiet.dataset().getId();
        Version version = States.currentVersion(quiet.dataset());
        return List.of(
                Call.newBuilder()
                        .setFetchBase(FetchBase.newBuilder()
                                .setDatasetId(id)
                                .setPushId(version.getPushId())
                                .setEmbedded(true)
                                .setRecordFormat(format)),
                Call.newBuilder()
                        .setScanRows(ScanRows.newBuilder()
                                .setDatasetId(id)
                                .setVersion(version.getNumber())
                                .setScanId(quiet.admin().newId())
                                .setRecordFormat(format)));
    }
}
