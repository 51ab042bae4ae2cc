package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RecordWrite;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushJob;
import dev.tarn.push.write.Change;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a feed sends again after a restore must not show in the version from before it, where it would count twice. */
class MissedRestoreTest {
    private static final long SENT_AGAIN = 77;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aServerThatHasMissedItWaitsForTheControlState(boolean reachesPeers) {
        Quiet.play(quiet -> {
            quiet.await(quiet.admin().submit(UserFeed.creation(Rows.DATASET)));
            quiet.push(quiet.cut(), 1_000);
            // An id keeps the stream from being trimmed.
            RecordWrite first = RecordWrite.put(1L, Rows.fields(10)).withId("first");
            quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(first)))
                    .requireSaved();
            quiet.runFor(2_000);
            SimBackup backup = quiet.backUp();
            long before = States.currentVersion(quiet.dataset()).getNumber();
            SimServer late = quiet.world.line("west", 0).getLast();
            Faults faults = new Faults(quiet.world);
            faults.pause(late, 30_000);
            long wakesMs = quiet.world.scheduler.nowMs() + 30_000;
            List<Machine> silent = quiet.world.nodes().stream()
                    .filter(node -> !reachesPeers || !(node instanceof SimServer))
                    .map(SimNode::machine)
                    .toList();
            faults.cut("to the late server", (from, to) -> silent.contains(from) && to.equals(late.machine()), 40_000);

            restoreAndSendAgain(quiet, backup);
            quiet.runFor(wakesMs - quiet.world.scheduler.nowMs());

            for (int i = 0; i < 1_500; i++) {
                quiet.runFor(5);
                assertThat(quiet.askOf(before, late, 1).stamp())
                        .as("the retired version")
                        .isNotEqualTo(SENT_AGAIN);
            }
            quiet.runFor(30_000);
            assertThat(quiet.ask(late, 1).stamp()).isEqualTo(SENT_AGAIN);
        });
    }

    private static void restoreAndSendAgain(Quiet quiet, SimBackup backup) {
        PushJob job = quiet.await(SimBackup.beginRestore(quiet.client, backup.part(quiet.dataset(), true)));
        quiet.push(job, 2_000);
        byte[] value = DatasetCodec.of(quiet.dataset()).values().fromJava(Rows.fields(SENT_AGAIN));
        new SimFeed(quiet.world, quiet.client, Rows.DATASET, null).send(List.of(Change.put(Keys.bytes(1), value)), 0);
    }
}
