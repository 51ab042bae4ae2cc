package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.BeginRestore;
import dev.tarn.proto.Command;
import dev.tarn.proto.Feed;
import dev.tarn.proto.PutFeed;
import dev.tarn.proto.RunningRestore.Stage;
import dev.tarn.protocol.control.PushState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreRulesTest {
    private static final long ID = 77;
    private static final Feed FEED = Feed.newBuilder().setName("f").setEpoch(1).build();

    private final Operator tarn = new Operator();

    @Test
    void noRollbackAndNoFeedComeBetweenTheSwapAndTheRetirement() {
        tarn.push("a", "monday", 100);
        tarn.run("a", putFeed(0, FEED));
        tarn.run("a", begin(true));
        tarn.serve("a", load("a", FEED.toBuilder().setEpoch(3).build()));

        assertThat(stage("a")).isEqualTo(Stage.SERVED);
        assertThat(tarn.dataset("a").getFeeds(0).getPaused()).isTrue();
        assertThatThrownBy(() -> tarn.rollBack("a")).hasMessageContaining("giving up the earlier versions");
        assertThatThrownBy(() ->
                        tarn.run("a", putFeed(1, FEED.toBuilder().setName("g").build())))
                .hasMessageContaining("waits for a restore");
    }

    @Test
    void aRestoreWithoutFeedsHoldsNoneAndCanBeRolledBack() {
        tarn.push("a", "monday", 100);
        tarn.run("a", begin(true));
        long push = load("a");
        tarn.run("a", putFeed(0, FEED));
        tarn.serve("a", push);

        assertThat(tarn.dataset("a").getFeedsList()).containsExactly(FEED);
        assertThat(tarn.rollBack("a")).isEqualTo("monday");
    }

    @Test
    void aNewerPushUndoesIt() {
        tarn.run("a", putFeed(0, FEED));
        tarn.run("a", begin(false));
        load("a", FEED.toBuilder().setEpoch(3).build());
        tarn.push("a", "newer", 300);
        assertThat(stage("a")).isEqualTo(Stage.RESUMING);

        advance("a");

        assertThat(tarn.dataset("a").hasRestore()).isFalse();
        assertThat(tarn.dataset("a").getFeeds(0).toBuilder().clearMarksFrom().build())
                .isEqualTo(FEED.toBuilder().setEpoch(2).build());
    }

    /** S1600. */
    @Test
    void anOlderPushIsAbortedInPlaceOfBeingServedAndThenReplaced() {
        long held = tarn.hold("a", "held", 100, begin -> {});
        tarn.run("a", begin(true));
        long restore = load("a");
        long nightly = tarn.hold("a", "nightly", 150, begin -> {});

        tarn.serve("a", nightly);

        assertThat(tarn.stateOf("a", nightly)).isEqualTo(PushState.ABORTED);
        assertThat(tarn.stateOf("a", held)).as("one that may outlast an undo").isEqualTo(PushState.HELD);
        tarn.serve("a", restore);
        assertThat(tarn.served("a")).isEqualTo("backup");
    }

    @Test
    void soIsAGroupsRollout() {
        tarn.createGroup();
        tarn.inGroup(begin(true));
        Operator.MEMBERS.forEach(this::load);

        tarn.rollOut("nightly", 150);

        assertThat(Operator.MEMBERS).extracting(tarn::served).containsOnly("nothing");
        assertThat(Operator.MEMBERS).extracting(this::stage).containsOnly(Stage.LOADING);
    }

    @Test
    void withoutAConfirmationItReplacesOnlyAnUnfinishedRestore() {
        tarn.run("a", begin(false));
        long first = load("a");
        tarn.run("a", begin(false));
        assertThat(tarn.stateOf("a", first)).isEqualTo(PushState.ABORTED);

        tarn.push("a", "between the hold and the cut", 100);
        assertThatThrownBy(() -> load("a")).hasMessageContaining("--confirm");
        assertThatThrownBy(() -> tarn.run("a", begin(false))).hasMessageContaining("--confirm");
    }

    @Test
    void aGroupsRestoreIsUndoneInAllMembersOrNone() {
        tarn.createGroup();
        assertThatThrownBy(() -> tarn.run("a", begin(true))).hasMessageContaining("tarn restore group");
        tarn.inGroup(begin(true));
        long held = load("a");
        tarn.run("b", Operator.abort(load("b")));

        advance("a");

        assertThat(tarn.stateOf("a", held)).isEqualTo(PushState.ABORTED);
        assertThat(Operator.MEMBERS).extracting(this::stage).containsOnly(Stage.RESUMING);
    }

    @Test
    void aGroupIsNotMadeDuringARestoreAndItsEndUndoesOne() {
        tarn.run("a", begin(true));
        assertThatThrownBy(tarn::createGroup).hasMessageContaining("being restored");
        tarn.run("a", Command.newBuilder().setAbortRestore(ID));
        advance("a");

        tarn.createGroup();
        tarn.inGroup(begin(true));
        tarn.deleteGroup();

        assertThat(Operator.MEMBERS).extracting(this::stage).containsOnly(Stage.RESUMING);
    }

    private Command.Builder begin(boolean confirmed) {
        List<Long> ids = Operator.MEMBERS.stream()
                .map(name -> tarn.dataset(name).getId())
                .toList();
        return Command.newBuilder()
                .setBeginRestore(BeginRestore.newBuilder()
                        .setId(ID)
                        .setConfirmed(confirmed)
                        .addAllDatasetIds(ids)
                        .addAllRewoundIds(ids));
    }

    private long load(String name, Feed... feeds) {
        return tarn.hold(
                name,
                "backup",
                200,
                begin -> begin.setOfRestore(true).setRestoreId(ID).addAllRestoredFeeds(List.of(feeds)));
    }

    private void advance(String name) {
        tarn.run(name, Command.newBuilder().setAdvanceRestore(tarn.dataset(name).getRestore()));
    }

    private Stage stage(String name) {
        return tarn.dataset(name).getRestore().getStage();
    }

    private static Command.Builder putFeed(int index, Feed feed) {
        return Command.newBuilder()
                .setPutFeed(PutFeed.newBuilder().setIndex(index).setAfter(feed));
    }
}
