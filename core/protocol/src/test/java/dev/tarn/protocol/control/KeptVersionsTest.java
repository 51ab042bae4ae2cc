package dev.tarn.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeptVersionsTest {
    private Operator tarn = new Operator();

    private void pushGoodAndBad() {
        tarn.push("a", "good", 100);
        tarn.push("a", "bad", 200);
    }

    private void patch(int count) {
        for (int hour = 1; hour <= count; hour++) {
            tarn.patch("a", "p" + hour, 200 + hour);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 200", "5, 200", "1, 300", "5, 203"})
    void repeatsOverPatchesLeaveTheGoodPush(int patches, long repeatAsOfMs) {
        pushGoodAndBad();
        patch(patches);
        for (int run = 0; run < 4; run++) {
            tarn.push("a", "bad", repeatAsOfMs);
        }
        assertThat(tarn.rollBack("a")).isEqualTo("good");
    }

    @Test
    void versionsFromBeforeTheUpgradeKeepTheirPlaces() {
        tarn = new Operator(4, DatasetSpec.newBuilder());
        pushGoodAndBad();
        tarn.push("a", "bad", 200);
        patch(4);
        assertThat(tarn.dataset("a").getVersionsList()).noneMatch(version -> version.hasPlace());
        tarn.fold(ControlFold.RAISE_FORMAT);
        for (int run = 0; run < 20; run++) {
            tarn.push("a", "bad", 200);
        }
        assertThat(tarn.rollBack("a")).isEqualTo("good");
    }

    @Test
    void aRepeatedRolloutLeavesTheGoodModelAndGivesUpItsTwin() {
        tarn.createGroup();
        tarn.rollOut("good", 100);
        tarn.rollOut("bad", 200);
        patch(3);
        tarn.rollOut("bad", 200);
        tarn.rollOut("bad", 200);
        assertThat(KeptVersions.surplusTwin(tarn.dataset("a"))).isPresent();
        assertThat(List.of(tarn.rollBack("a"), tarn.served("b"))).containsOnly("good");
    }

    @Test
    void aRolloutWithNewRowsInOneMemberIsNoRepeat() {
        tarn.createGroup();
        tarn.rollOut("m1", 100);
        tarn.rollOut("m2", 200);
        List<Long> ids = List.of(
                tarn.hold("a", "m2", 300, begin -> begin.setLabel("m2")),
                tarn.hold("b", "fresh", 300, begin -> begin.setLabel("m2")));
        tarn.release(ids, "");
        tarn.load("a", ids);
        assertThat(List.of(tarn.rollBack("a"), tarn.served("b"))).containsOnly("m2");
    }

    @Test
    void aRepeatAfterItsGroupIsDeletedLeavesTheGoodPush() {
        tarn.createGroup();
        tarn.rollOut("good", 100);
        tarn.rollOut("bad", 200);
        tarn.deleteGroup();
        tarn.serve("a", tarn.hold("a", "bad", 200, begin -> begin.setLabel("bad")));
        assertThat(tarn.rollBack("a")).isEqualTo("good");
    }

    @Test
    void creatingAGroupEvictsNothing() {
        pushGoodAndBad();
        patch(2);
        for (int time = 0; time < 4; time++) {
            tarn.createGroup();
            assertThatThrownBy(() -> tarn.rollBack("a")).isInstanceOf(RuntimeException.class);
            tarn.deleteGroup();
        }
        assertThat(List.of(tarn.rollBack("a"), tarn.rollBack("a"), tarn.rollBack("a")))
                .containsExactly("bad+p1", "bad", "good");
    }

    @Test
    void repeatedRestoresLeaveTheVersionFromBeforeThem() {
        tarn.push("a", "rows", 100);
        for (int run = 0; run < 5; run++) {
            tarn.serve("a", tarn.holdBackup("a", "rows", "deletes", 200 + run));
        }
        assertThat(States.version(tarn.dataset("a"), tarn.version("a") - 1)).isPresent();
        assertThat(KeptVersions.surplusTwin(tarn.dataset("a"))).isEmpty();
        tarn.rollBack("a");
        assertThat(States.currentVersion(tarn.dataset("a")).getCut(0)).isEqualTo(100);
    }

    @Test
    void aBackupWithOtherDeltasIsNoRepeat() {
        tarn.push("a", "rows", 100);
        tarn.serve("a", tarn.holdBackup("a", "rows", "deletes", 200));
        tarn.serve("a", tarn.holdBackup("a", "rows", "other deletes", 300));
        tarn.rollBack("a");
        assertThat(States.currentVersion(tarn.dataset("a")).getCut(0)).isEqualTo(200);
    }

    @Test
    void anAcceptedLossKeepsTheCutOfARepeatBeneathAPatch() {
        pushGoodAndBad();
        tarn.patch("a", "late", 300);
        tarn.push("a", "bad", 250);
        tarn.run("a", Command.newBuilder().setAcceptLoss(Operator.NOTHING));
        assertThat(States.currentVersion(tarn.dataset("a")).getCut(0)).isEqualTo(250);
        assertThat(tarn.rollBack("a")).isEqualTo("good");
    }

    @Test
    void aPatchOverACheckpointCanBeUndoneByName() {
        tarn.push("a", "good", 100);
        tarn.checkpoint("a", 150);
        patch(1);
        tarn.rollBack("a", command -> command.setRollBackTo(1));
        assertThat(tarn.served("a")).isEqualTo("good");
    }

    @Test
    void theGoodPushComesBackBeneathThePatchesOfTheDay() {
        tarn.push("a", "good", 100);
        tarn.patch("a", "evening", 150);
        tarn.patch("a", "night", 201);
        tarn.push("a", "bad", 200);
        patch(4);
        tarn.rollBack("a", command -> command.setKeepsPatches(true));
        assertThat(tarn.served("a")).isEqualTo("good+evening+night+p1+p2+p3+p4");
        tarn.push("a", "corrected", 200);
        assertThat(tarn.served("a")).isEqualTo("corrected+night+p1+p2+p3+p4");
    }

    @Test
    void theGoodVersionStaysKeptBeneathThePatchesThatItTookOver() {
        pushGoodAndBad();
        patch(2);
        tarn.rollBack("a", command -> command.setKeepsPatches(true));
        assertThat(tarn.rollBack("a")).isEqualTo("good");
    }

    @Test
    void aRollbackThatCannotKeepAPatchSaysHowToGoOn() {
        pushGoodAndBad();
        patch(1);
        tarn.checkpoint("a", 300);
        assertThatThrownBy(() -> tarn.rollBack("a", command -> command.setKeepsPatches(true)))
                .hasMessageContaining("--to 1");
        tarn.rollBack("a", command -> command.setRollBackTo(1));
        patch(1);
        assertThat(tarn.served("a")).isEqualTo("good+p1");
    }
}
