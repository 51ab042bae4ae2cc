package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RecordWrite;
import dev.tarn.client.Write;
import dev.tarn.log.MarkRecords;
import dev.tarn.proto.Command;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Mark;
import dev.tarn.proto.PutFeed;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.control.States;
import dev.tarn.push.feed.Marker;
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

            restoreAndSendAgain(quiet);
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

    /** The steps of `tarn restore`, with a push in place of the backup. */
    private static void restoreAndSendAgain(Quiet quiet) {
        Feed paused = Feed.newBuilder()
                .setName("feed")
                .setEpoch(2)
                .setRestored(true)
                .setPaused(true)
                .build();
        put(quiet, paused);
        Mark begun = Mark.newBuilder()
                .setEpoch(2)
                .setSource(MarkTable.NO_SOURCE)
                .addPosition(0)
                .build();
        quiet.await(quiet.world.log.save(quiet.stream(), 0, MarkRecords.passing(quiet.dataset(), List.of(begun))));
        quiet.push(quiet.cut(), 2_000);
        submit(
                quiet,
                Command.newBuilder()
                        .setRetireBelow(States.currentVersion(quiet.dataset()).getNumber()));
        put(quiet, paused.toBuilder().clearPaused().build());

        byte[] value = DatasetCodec.of(quiet.dataset()).values().fromJava(Rows.fields(SENT_AGAIN));
        Write write = new Marker(quiet.dataset().getSpec(), 0, 2, 0)
                .mark(Change.put(Keys.bytes(1), value), 0)
                .write();
        quiet.await(quiet.client.tarn().raw(Rows.DATASET).writeAsync(List.of(write), null))
                .requireSaved();
    }

    private static void put(Quiet quiet, Feed feed) {
        submit(
                quiet,
                Command.newBuilder()
                        .setPutFeed(PutFeed.newBuilder()
                                .setBefore(quiet.dataset().getFeeds(0))
                                .setAfter(feed)));
    }

    private static void submit(Quiet quiet, Command.Builder command) {
        quiet.await(quiet.admin().submit(command.setDataset(Rows.DATASET).build()));
    }
}
