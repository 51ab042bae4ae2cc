package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.ReadOptions;
import dev.tarn.log.Topic;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushJob;
import org.junit.jupiter.api.Test;

/** Both the log and all servers have lost the served push of an ordered dataset, and with it its remembered deletes. */
class LostVersionTest {
    @Test
    void aConfirmedPushTakesItsPlace() {
        Quiet.play(DatasetSpec.newBuilder().setOrderBy("whole"), quiet -> {
            quiet.put(1, 10);
            quiet.push(quiet.cut(), 1_000);
            long pushId = States.currentVersion(quiet.dataset()).getPushId();
            quiet.world.servers.forEach(SimNode::crash);
            quiet.await(
                    quiet.world.log.memory().delete(Topic.batch(quiet.dataset().getId(), pushId)));
            for (SimServer server : quiet.world.servers) {
                server.disk.suffer(SimDisk.Fate.EMPTY);
                server.start();
            }
            quiet.runFor(10_000);

            assertThatThrownBy(() -> push(quiet, 2_000)).hasStackTraceContaining("--confirm");
            push(quiet, 3_000, PushJob.Option.UNCHECKED);
            quiet.runFor(5_000);
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(3_000);
        });
    }

    /** Its seal waits 2 minutes for the replicas. */
    private static void push(Quiet quiet, long stamp, PushJob.Option... options) {
        Quiet.Written push = quiet.write(quiet.cut(), stamp);
        quiet.world.scheduler.await(180_000, "The seal", push.job().seal(push.tasks(), options));
        quiet.await(push.job().awaitDone());
    }
}
