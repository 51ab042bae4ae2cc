package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.BeginRestore;
import dev.tarn.proto.Command;
import dev.tarn.proto.EndResends;
import dev.tarn.proto.Feed;
import dev.tarn.proto.PutFeed;
import dev.tarn.proto.Resends;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResendRulesTest {
    private static final long ANOTHER_DATASET = -7;
    private static final Feed TOPIC = Feed.newBuilder()
            .setName("group")
            .setSource("views")
            .setEpoch(1)
            .setRounds(1)
            .build();

    private final Operator tarn = new Operator();
    private long restores;

    @BeforeEach
    void feed() {
        tarn.edit("a", dataset -> dataset.setStreamed(true).addFeeds(TOPIC).addFeeds(files(5)));
    }

    @Test
    void theDatasetOpensOnlyAfterItsLastFeedAndTakesNoOlderData() {
        restore(false, TOPIC, files(3));

        put(1, feed -> feed.setRun(files(4).getRun()), false);
        put(0, feed -> feed, true);
        end(500);
        assertThat(awaited()).containsExactly(1);
        assertThatThrownBy(() -> tarn.patch("a", "early", 400)).hasMessageContaining("hourly (to run 5)");

        put(1, feed -> feed.setRun(files(5).getRun()), false);
        assertThat(ResendRules.refusesWrites(tarn.dataset("a"))).isTrue();
        end(500);

        assertThat(ResendRules.isClosed(tarn.dataset("a"))).isFalse();
        assertThatThrownBy(() -> tarn.push("a", "late", 499)).hasMessageContaining("had caught up");
        tarn.push("a", "later", 500);
    }

    @Test
    void aSecondRestoreStillAwaitsTheRunsThatTheFirstTook() {
        restore(false, TOPIC, files(3));
        restore(false, TOPIC, files(3));
        assertThat(tarn.dataset("a").getResends().getFeeds(1).getRun()).isEqualTo(5);

        restore(false, TOPIC, files(5));
        assertThat(awaited()).containsExactly(0);
    }

    @Test
    void aTopicIsAwaitedUnderTheBackupsGroupToo() {
        restore(
                false,
                Feed.newBuilder().setName("group").build(),
                files(5),
                TOPIC.toBuilder().setName("former").build());

        put(0, feed -> feed.clearName(), false);

        assertThat(awaited()).containsExactly(2);
    }

    @Test
    void separateKeysLetWritesGoOnButNoPatch() {
        restore(true, TOPIC, files(3));

        assertThat(ResendRules.refusesWrites(tarn.dataset("a"))).isFalse();
        assertThatThrownBy(() -> tarn.patch("a", "early", 400)).hasMessageContaining("takes no patches or pushes");
    }

    @Test
    void anUndoneRestoreOpensTheDatasetAtOnce() {
        hold(false, true);
        assertThat(ResendRules.refusesWrites(tarn.dataset("a"))).isTrue();

        tarn.run("a", Command.newBuilder().setAbortRestore(restores));

        assertThat(ResendRules.isClosed(tarn.dataset("a"))).isFalse();
    }

    /** S1606. */
    @Test
    void anAcceptedLossTakesTheFeedsBackToo() {
        tarn.run("a", Command.newBuilder().setAcceptLoss(Operator.NOTHING));
        tarn.edit("a", dataset -> dataset.clearLossUnmarked());

        assertThat(ResendRules.refusesWrites(tarn.dataset("a"))).isTrue();
        put(1, feed -> feed, false);
        assertThat(awaited()).containsExactly(0, 1);
        put(1, feed -> feed.setRun(feed.getRun().toBuilder().setGeneration(1)), false);
        assertThat(awaited()).containsExactly(0);
    }

    /** S1701. */
    @Test
    void aDatasetThatWasMadeAnewAwaitsTheBackupsFeeds() {
        tarn.edit("a", dataset -> dataset.clearFeeds());

        restore(false, TOPIC);

        assertThat(tarn.dataset("a").getFeedsList()).extracting(Feed::getName).containsExactly("group");
        assertThat(ResendRules.refusesWrites(tarn.dataset("a")))
                .as("closed until the backup's feed has caught up")
                .isTrue();
    }

    @Test
    void theBackupsFeedsCloseANewDatasetBeforeTheCut() {
        tarn.edit("a", dataset -> dataset.clearFeeds().clearStreamed());

        hold(false, false);
        assertThat(ResendRules.isClosed(tarn.dataset("a"))).isFalse();

        hold(false, true);
        assertThat(ResendRules.refusalOfWrites(tarn.dataset("a")).orElseThrow()).hasMessageContaining("`tarn feeds a`");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRunEndsTheWaitForAnotherDatasetsFeedOfFiles(boolean hasNamesake) {
        Feed hourly = files(5).toBuilder().setName("Ann's hourly").build();
        tarn.edit("a", dataset -> dataset.clearFeeds().addAllFeeds(hasNamesake ? List.of(hourly) : List.of()));

        restore(false, hourly.toBuilder().setBackupDataset(ANOTHER_DATASET).build());
        put(0, feed -> feed.setRun(files(6).getRun()), false);
        assertThat(ResendRules.explain(tarn.dataset("a"))).endsWith("`tarn feeds a --caught-up 'Ann'\\''s hourly'`");

        // Neither a backup of the dataset itself nor a loss shows how far the feed had come.
        restore(false, hourly.toBuilder().setRun(files(6).getRun()).build());
        tarn.run("a", Command.newBuilder().setAcceptLoss(Operator.NOTHING));
        tarn.edit("a", dataset -> dataset.clearLossUnmarked());
        put(0, feed -> feed.setRun(files(7).getRun().toBuilder().setGeneration(1)), false);
        assertThat(awaited()).containsExactly(0);

        put(0, feed -> feed, true);
        assertThat(awaited()).isEmpty();
    }

    @Test
    void aFeedThatWasForgottenSinceTheBackupIsAwaited() {
        put(1, feed -> feed.clear().setEpoch(1), false);

        restore(false, TOPIC, Feed.getDefaultInstance(), files(3));

        assertThat(awaited()).containsExactly(0, 2);
    }

    /** S1894. */
    @Test
    void anAwaitedFeedTakesNoNewRunAndNoUncheckedOne() {
        restore(true, TOPIC, files(3));

        assertThatThrownBy(() -> put(1, feed -> feed.setRun(files(6).getRun()), false))
                .hasMessageContaining("would shut the missing runs out");
        assertThatThrownBy(() ->
                        put(1, feed -> feed.setRun(files(5).getRun().toBuilder().setPrevious(3)), false))
                .hasMessageContaining("`tarn` of this release");
        put(1, feed -> feed.setRun(files(4).getRun().toBuilder().setPrevious(3)), false);
    }

    /** S1895. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRunEndsTheWaitForInputsWithoutNumbers(boolean byLoss) {
        Feed saved = files(1).toBuilder().clearRun().addInputs(11).build();
        tarn.edit(
                "a",
                dataset -> dataset.setFeeds(1, saved.toBuilder().addInputs(12).addInputs(13)));
        if (byLoss) {
            tarn.run("a", Command.newBuilder().setAcceptLoss(Operator.NOTHING));
            tarn.edit("a", dataset -> dataset.clearLossUnmarked());
        } else {
            restore(false, TOPIC, saved);
        }

        put(1, feed -> feed.setRun(files(2).getRun().toBuilder().setGeneration(byLoss ? 1 : 0)), false);
        assertThat(awaited()).contains(1);
        restore(false, TOPIC, files(2));
        assertThat(ResendRules.explain(tarn.dataset("a"))).contains("hourly (each missing run, and then --caught-up)");
    }

    @Test
    void aBackupWithRunsThatTheDatasetHasGivenUpIsAwaitedUntilTold() {
        restore(false, TOPIC, files(7));

        put(1, feed -> feed.setRun(files(8).getRun()), false);

        assertThat(awaited()).contains(1);
    }

    /** W1896. */
    @Test
    void noRestoreLeavesFeedsThatAreAwaited() {
        restore(false, TOPIC, files(3));
        Command.Builder leaving = Command.newBuilder()
                .setBeginRestore(BeginRestore.newBuilder()
                        .setId(9)
                        .setConfirmed(true)
                        .addDatasetIds(tarn.dataset("a").getId()));

        assertThatThrownBy(() -> tarn.run("a", leaving)).hasMessageContaining("Restore without --leave-feeds");

        put(0, feed -> feed, true);
        put(1, feed -> feed, true);
        tarn.run("a", leaving);
    }

    private static Feed files(long run) {
        return Feed.newBuilder()
                .setName("hourly")
                .setEpoch(1)
                .setRun(Feed.Run.newBuilder().setNumber(run).setGeneration(0))
                .build();
    }

    private void hold(boolean separateKeys, boolean fed) {
        long id = tarn.dataset("a").getId();
        tarn.run(
                "a",
                Command.newBuilder()
                        .setBeginRestore(BeginRestore.newBuilder()
                                .setId(++restores)
                                .setConfirmed(true)
                                .setSeparateKeys(separateKeys)
                                .addDatasetIds(id)
                                .addAllFedIds(fed ? List.of(id) : List.of())
                                .addRewoundIds(id)));
    }

    private void restore(boolean separateKeys, Feed... feeds) {
        hold(separateKeys, true);
        List<Feed> planned = List.of(feeds).stream()
                .map(feed -> feed.toBuilder()
                        .setEpoch(10 * restores)
                        .setBackupDataset(
                                feed.hasBackupDataset()
                                        ? feed.getBackupDataset()
                                        : tarn.dataset("a").getId())
                        .build())
                .toList();
        tarn.serve(
                "a",
                tarn.hold(
                        "a",
                        "backup " + restores,
                        200 + restores,
                        begin -> begin.setOfRestore(true)
                                .setNow(Operator.NOTHING)
                                .setRestoreId(restores)
                                .addAllRestoredFeeds(planned)));
        tarn.edit("a", dataset -> dataset.clearRestore().getFeedsBuilderList().forEach(Feed.Builder::clearPaused));
    }

    private void put(int index, UnaryOperator<Feed.Builder> change, boolean caughtUp) {
        Feed before = tarn.dataset("a").getFeeds(index);
        tarn.run(
                "a",
                Command.newBuilder()
                        .setPutFeed(PutFeed.newBuilder()
                                .setIndex(index)
                                .setBefore(before)
                                .setAfter(change.apply(before.toBuilder()))
                                .setCaughtUp(caughtUp)));
    }

    private void end(long cut) {
        tarn.run(
                "a",
                Command.newBuilder()
                        .setEndResends(EndResends.newBuilder().setId(restores).addCut(cut)));
    }

    private List<Integer> awaited() {
        return tarn.dataset("a").getResends().getFeedsList().stream()
                .map(Resends.Awaited::getFeed)
                .toList();
    }
}
