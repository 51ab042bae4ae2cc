package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.BeginRewrite;
import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupRulesTest {
    private final Operator tarn = new Operator();

    GroupRulesTest() {
        tarn.createGroup();
        tarn.rollOut("m1", 100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "east"})
    void aRollbackPutsALoadingPushBackOnHold(String canary) {
        tarn.rollOut("m2", 200);
        List<Long> fresh = List.of(tarn.hold("a", "fresh", 300, begin -> begin.setLabel("m2")));
        tarn.release(fresh, canary);
        tarn.rollBack("a");
        tarn.load("a", fresh);

        assertThat(tarn.stateOf("a", fresh.get(0))).isEqualTo(PushState.HELD);
        assertThat(List.of(tarn.served("a"), tarn.served("b"))).containsOnly("m1");
        assertThatThrownBy(() -> tarn.release(fresh, canary)).hasMessageContaining("the same label");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyARollbackByNameEmptiesTheMembers(boolean repeated) {
        if (repeated) {
            tarn.patch("a", "fix", 150);
            tarn.rollOut("m1", 100);
        }
        assertThatThrownBy(() -> tarn.rollBack("a")).hasMessageContaining("no earlier push");
        tarn.rollBack("a", command -> command.setRollBackTo(1));
        assertThat(tarn.served("b")).isEqualTo("nothing");
    }

    @Test
    void onlyACommandThatNamesAllMembersEndsTheirTrial() {
        List<Long> ids = tarn.holdModel("m2", 200);
        tarn.release(ids, "east");
        tarn.load("a", ids);

        assertThatThrownBy(() -> tarn.run("a", Operator.abort(ids.get(0)))).hasMessageContaining("tarn abort group");
        assertThat(tarn.stateOf("b", ids.get(1))).isEqualTo(PushState.ON_TRIAL);

        tarn.inGroup(Operator.abort(ids.get(0)));
        tarn.inGroup(Operator.abort(ids.get(0)));
        assertThat(tarn.stateOf("b", ids.get(1))).isEqualTo(PushState.ABORTED);
        assertThat(List.of(tarn.version("a"), tarn.version("b"))).containsOnly(4L);
    }

    @Test
    void theServersOwnPushesNeedNotHaveTheServedLabel() {
        tarn.rollOut("m2", 200);
        long checkpoint = tarn.begin("a", 150, begin -> begin.setCheckpointOf(2));
        tarn.seal(
                "a", checkpoint, "checkpoint", seal -> seal.addMinPosition(150).setHold(false));
        tarn.load("a", List.of(checkpoint));
        long rewrite = 1_000;
        long served = States.currentVersion(tarn.dataset("a")).getPushId();
        tarn.run(
                "a",
                Command.newBuilder()
                        .setBeginRewrite(
                                BeginRewrite.newBuilder().setPushId(rewrite).setRewrites(served)));
        tarn.seal("a", rewrite, "rewrite", seal -> seal.setHold(false).setConfirmed(true));
        tarn.load("a", List.of(rewrite));

        assertThat(List.of(tarn.stateOf("a", checkpoint), tarn.stateOf("a", rewrite)))
                .containsOnly(PushState.ACTIVATED);
    }

    @Test
    void aRestoreIsServedInAllMembersOrInNone() {
        long backup =
                tarn.hold("a", "backup", 200, begin -> begin.setLabel("m1").setOfRestore(true));
        long fresh = tarn.hold("b", "fresh", 300, begin -> begin.setLabel("m1"));
        assertThatThrownBy(() -> tarn.release(List.of(backup, fresh), "")).hasMessageContaining("unfinished restore");
        assertThatThrownBy(() -> tarn.release(List.of(backup), "east")).hasMessageContaining("unfinished restore");
        tarn.deleteGroup();
        assertThat(tarn.stateOf("a", backup)).isEqualTo(PushState.ABORTED);
    }

    @Test
    void noRolloutServesWhatARestoreLeftBeforeTheUpgrade() {
        Operator old = new Operator(4, DatasetSpec.newBuilder().addKeyColumns("id"));
        old.createGroup();
        long left = old.holdBackup("a", "backup", "deltas", 100);
        long fresh = old.hold("b", "fresh", 200, begin -> {});
        old.upgradeTo(5);

        assertThatThrownBy(() -> old.release(List.of(left, fresh), "")).hasMessageContaining("unfinished restore");
        old.run("a", Operator.abort(left));
        long pushed = old.begin("a", 300, begin -> {});
        old.seal("a", old.begin("a", 300, begin -> begin.setDeltasOf(pushed)), "deltas", seal -> {});
        old.seal("a", pushed, "pushed backup", seal -> {});
        old.release(List.of(pushed, fresh), "");
        old.load("b", List.of(fresh, pushed));
        assertThat(List.of(old.served("a"), old.served("b"))).containsExactly("pushed backup", "fresh");
    }

    /** That release gave every version of a group a way back. */
    @Test
    void norDoesAPlainRollbackEmptyAGroupThatTheLastReleaseRolledOut() {
        Operator old = new Operator(4, DatasetSpec.newBuilder().addKeyColumns("id"));
        old.createGroup();
        old.rollOut("m1", 100);
        Operator.MEMBERS.forEach(name -> old.edit(
                name,
                dataset -> dataset.getVersionsBuilder(dataset.getVersionsCount() - 1)
                        .setPreviousPush(-1)));
        old.upgradeTo(5);

        assertThatThrownBy(() -> old.rollBack("a")).hasMessageContaining("no earlier push");
    }
}
