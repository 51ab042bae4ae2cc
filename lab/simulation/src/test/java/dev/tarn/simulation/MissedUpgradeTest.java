package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClusterState;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.space.ServerDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A server that missed an upgrade has run on, and judged writes by its own rules. */
class MissedUpgradeTest {
    @Test
    void aServerWithAStateThatWasAlteredForItFoldsTheStreamAgain() {
        Quiet.play(quiet -> {
            quiet.put(1, 7);
            quiet.runFor(2_000);
            ClusterState saved = quiet.admin().state().toBuilder()
                    .putDatasets(
                            Rows.DATASET,
                            quiet.dataset().toBuilder().setPastLastRelease(true).build())
                    .build();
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
}
