package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.AskMarks;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.PutFeed;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.FeedRules;
import org.junit.jupiter.api.Test;

/** Senders of release 0.4.0 don't look whether a feed's marks are lost, so the cluster refuses them. */
class OldSendersTest {
    @Test
    void oneThatWouldResumeWithoutACommandMustSendOneAndIsRefused() {
        Quiet.play(quiet -> {
            quiet.await(quiet.admin().submit(UserFeed.creation(Rows.DATASET)));
            quiet.runFor(1_000);
            assertThat(FeedRules.indexOf(asOldSenderSees(quiet), "feed")).isZero();
            Feed feed = quiet.dataset().getFeeds(0);

            loseMarks(quiet);

            assertThat(FeedRules.indexOf(asOldSenderSees(quiet), "feed")).isNegative();
            assertThat(putAsOldSender(quiet, 1, feed)).hasMessageContaining("release 0.4.0");
            assertThat(putAsOldSender(
                            quiet, 1, feed.toBuilder().setName("other").build()))
                    .isNull();
        });
    }

    @Test
    void oneTakesNoRoundAndGetsNoMarksOnceThoseAreLost() {
        Quiet.play(quiet -> {
            quiet.await(quiet.admin().submit(UserFeed.creation(Rows.DATASET)));
            Call.Builder ask = Call.newBuilder()
                    .setAskMarks(
                            AskMarks.newBuilder().setDatasetId(quiet.dataset().getId()));
            assertThat(quiet.callServer(ask).hasMarks()).isTrue();
            assertThat(putAsOldSender(
                            quiet,
                            0,
                            quiet.dataset().getFeeds(0).toBuilder().setRounds(1).build()))
                    .isNull();

            loseMarks(quiet);

            assertThatThrownBy(() -> quiet.callServer(ask)).hasStackTraceContaining("release 0.4.0");
            assertThat(putAsOldSender(
                            quiet,
                            0,
                            quiet.dataset().getFeeds(0).toBuilder().setRounds(1).build()))
                    .hasMessageContaining("release 0.4.0");
        });
    }

    @Test
    void anOldRestoreTakesNoFeedBack() {
        Quiet.play(quiet -> assertThat(putAsOldSender(
                        quiet,
                        0,
                        Feed.newBuilder()
                                .setName("feed")
                                .setEpoch(1)
                                .setPaused(true)
                                .build()))
                .hasMessageContaining("release 0.4.0 can no longer take feeds back"));
    }

    private static void loseMarks(Quiet quiet) {
        Feed lost = quiet.dataset().getFeeds(0).toBuilder()
                .setTrust(Feed.Trust.LOST)
                .build();
        quiet.await(quiet.admin().submit(put(quiet, 0, lost).build()));
        quiet.runFor(1_000);
    }

    private static Command.Builder put(Quiet quiet, int index, Feed after) {
        return Command.newBuilder()
                .setDataset(Rows.DATASET)
                .setPutFeed(PutFeed.newBuilder()
                        .setIndex(index)
                        .setBefore(FeedRules.at(quiet.dataset(), index))
                        .setAfter(after));
    }

    /** Returns the refusal, or null. */
    private static Throwable putAsOldSender(Quiet quiet, int index, Feed after) {
        ClusterState state = quiet.admin().state();
        Command command = put(quiet, index, after)
                .setSeen(Lineage.position(state).toBuilder().setKnownFormat(4))
                .build();
        return ControlFold.apply(state, state.getNextOffset(), ControlFold.record(command))
                .rejection();
    }

    private static Dataset asOldSenderSees(Quiet quiet) {
        return quiet.stateOfLastRelease().getDatasetsOrThrow(Rows.DATASET);
    }
}
