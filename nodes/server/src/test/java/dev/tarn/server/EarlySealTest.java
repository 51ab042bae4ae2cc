package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlySealTest {
    @Test
    void aSealedBaseWaitsForAControlStateThatHasItsSeal(@TempDir Path dir) {
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder())) {
            TestServer server = rig.server("b");
            rig.push(101, List.of(Map.entry(Rig.keys(1).getFirst(), new byte[] {1})));
            rig.loop.runUntil(
                    10_000, () -> server.replica().getReadyPushesList().contains(101L));
            Manifest manifest = rig.dataset().getPushes(0).getManifest();
            rig.replicas().forEach(TestServer::stop);

            rig.changeLastPush(push -> push.setStage(Push.Stage.WRITING).clearManifest());
            server.start();
            rig.loop.runFor(3_000);
            assertThat(server.report().getFailedPushesList()).isEmpty();

            rig.changeLastPush(push -> push.setStage(Push.Stage.SEALED).setManifest(manifest));
            rig.loop.runFor(3_000);
            assertThat(server.replica().getReadyPushesList()).contains(101L);
        }
    }
}
