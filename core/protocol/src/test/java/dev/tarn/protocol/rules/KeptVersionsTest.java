package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.VersionHold;
import dev.tarn.protocol.batch.KeySketch;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    void aRepeatOfSuchARollbackByNumberIsRefusedAndCostsNoWayBack() {
        pushGoodAndBad();
        patch(1);
        Runnable rollBack =
                () -> tarn.rollBack("a", command -> command.setRollBackTo(1).setKeepsPatches(true));
        rollBack.run();
        assertThatThrownBy(rollBack::run).hasMessageContaining("already reads as version 1");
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

    @Test
    void aRollbackByNameKeepsTheWayBackPastPatchesThatAreGone() {
        tarn = new Operator(ControlFold.FORMAT, DatasetSpec.newBuilder().setKeep(3));
        tarn.push("a", "older", 50);
        pushGoodAndBad();
        patch(4);

        tarn.rollBack("a", command -> command.setRollBackTo(2));
        assertThat(tarn.rollBack("a")).isEqualTo("older");
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 4", "true, 0"})
    void aRejectedPushIsGivenUpBeforeAnOlderGoodOne(boolean grouped, int patches) {
        tarn = new Operator(ControlFold.FORMAT, DatasetSpec.newBuilder().setKeep(3));
        if (grouped) {
            tarn.createGroup();
        }
        BiConsumer<String, Long> push = grouped ? tarn::rollOut : (rows, asOfMs) -> tarn.push("a", rows, asOfMs);
        push.accept("older", 50L);
        push.accept("good", 100L);
        push.accept("bad", 200L);
        tarn.rollBack("a");
        patch(patches);
        assertThat(keptRows()).contains("bad");

        push.accept("tonight", 300L);

        assertThat(keptRows()).doesNotContain("bad");
        assertThat(tarn.rollBack("a")).startsWith("good");
        tarn.rollBack("a", command -> command.setKeepsPatches(patches > 0));
        assertThat(tarn.served("a")).startsWith("older");
    }

    @Test
    void aRollbackByNameKeepsTheWayBackToAPushThatAGroupHasRenumbered() {
        pushGoodAndBad();
        tarn.rollBack("a");
        tarn.createGroup();
        tarn.deleteGroup();

        tarn.rollBack("a", command -> command.setRollBackTo(2));
        assertThat(tarn.rollBack("a")).isEqualTo("good");
    }

    @Test
    void noPlainRollbackEmptiesADatasetThatWasEmptiedByNameBefore() {
        tarn.push("a", "good", 100);
        tarn.rollBack("a", command -> command.setRollBackTo(0));
        tarn.rollBack("a", command -> command.setRollBackTo(1));

        assertThatThrownBy(() -> tarn.rollBack("a")).hasMessageContaining("no earlier");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRollbackBeneathPatchesLeadsToARejectedPush(boolean afterLoss) {
        tarn = new Operator(ControlFold.FORMAT, DatasetSpec.newBuilder().setKeep(3));
        pushGoodAndBad();
        if (afterLoss) {
            tarn.rollBack("a");
            long checkpoint = tarn.begin("a", 150, begin -> begin.setCheckpointOf(3));
            tarn.seal(
                    "a",
                    checkpoint,
                    "checkpoint",
                    seal -> seal.addMinPosition(900).setHold(false));
            tarn.load("a", List.of(checkpoint));
            tarn.push("a", "worse", 200);
            patch(1);
            tarn.run("a", Command.newBuilder().setAcceptLoss(Operator.NOTHING));
            assertThatThrownBy(() -> tarn.rollBack("a", command -> command.setKeepsPatches(true)))
                    .hasMessageContaining("no earlier push");
        } else {
            tarn.push("a", "worse", 200);
            tarn.rollBack("a", command -> command.setRollBackTo(1));
            patch(1);
            tarn.rollBack("a", command -> command.setRollBackTo(3).setKeepsPatches(true));
            assertThat(List.of(tarn.rollBack("a"), tarn.rollBack("a"))).containsExactly("worse", "good+p1");
        }
    }

    @Test
    void patchesAndACheckpointLeaveTheStreamedRowsThatAFirstPushReplaced() {
        tarn.run("a", Command.newBuilder().setOpenStream(Operator.NOTHING));
        tarn.push("a", "bad", 200);
        patch(3);
        tarn.checkpoint("a", 300);

        tarn.rollBack("a", command -> command.setRollBackTo(0));
        assertThat(tarn.dataset("a").getTrim(0)).isZero();
    }

    @Test
    void aFirstRestoreOfTheServedRowsEvictsNoPush() {
        pushGoodAndBad();
        for (int run = 0; run < 3; run++) {
            long id = tarn.begin("a", 300, begin -> begin.setOfRestore(true));
            tarn.seal("a", tarn.begin("a", 300, begin -> begin.setDeltasOf(id)), "", seal -> {});
            tarn.seal("a", id, "bad", seal -> {});
            tarn.serve("a", id);
        }

        assertThat(List.of(tarn.rollBack("a"), tarn.rollBack("a"))).containsExactly("bad", "good");
    }

    /** Its rows are stored under the new schema, so they have another checksum. */
    @Test
    void aRetryAfterAChangeOfSchemaEvictsNoPush() {
        tarn.run("a", Command.newBuilder().setAddSchema("narrow"));
        pushTheSameKeys("good");
        pushTheSameKeys("bad");
        tarn.run("a", Command.newBuilder().setAddSchema("wide").setSchemasChecked(1));
        pushTheSameKeys("bad, but wide");
        assertThat(keptRows()).containsExactly("good", "bad", "bad, but wide");

        pushTheSameKeys("tonight");
        assertThat(keptRows()).containsExactly("bad, but wide", "tonight");
    }

    @Test
    void aHeldVersionOutlastsPushesAndPatchesUntilItsLastHoldEnds() {
        pushGoodAndBad();
        hold(VersionHold.newBuilder().setId(7).setVersion(1));
        hold(VersionHold.newBuilder().setId(8).setVersion(1));
        patch(4);
        tarn.push("a", "later", 300);

        hold(VersionHold.newBuilder().setId(7));
        assertThat(keptRows()).contains("good");
        hold(VersionHold.newBuilder().setId(8));
        assertThat(keptRows()).doesNotContain("good");
    }

    @ParameterizedTest
    @CsvSource({"0", "2"})
    void aHeldTwinChangesNoRollback(int patches) {
        pushGoodAndBad();
        patch(patches);
        hold(VersionHold.newBuilder().setId(7).setVersion(2L + patches));
        for (int run = 0; run < 3; run++) {
            tarn.push("a", "bad", 200);
        }
        long repeat = States.currentVersion(tarn.dataset("a")).getPushId();
        assertThat(keptRows()).contains("good");
        tarn.push("a", "worse", 300);

        tarn.rollBack("a");

        assertThat(States.currentVersion(tarn.dataset("a")).getPushId()).isEqualTo(repeat);
        assertThat(tarn.dataset("a").getVersionsList()).anyMatch(version -> version.getNumber() == 2L + patches);
    }

    @Test
    void readersHoldTwoVersionsAtMost() {
        pushGoodAndBad();
        patch(1);
        hold(VersionHold.newBuilder().setId(7).setVersion(1));
        hold(VersionHold.newBuilder().setId(8).setVersion(2));

        assertThatThrownBy(() -> hold(VersionHold.newBuilder().setId(9).setVersion(3)))
                .hasMessageContaining("Too many");
    }

    private void hold(VersionHold.Builder hold) {
        tarn.run("a", Command.newBuilder().setHoldVersion(hold));
    }

    private void pushTheSameKeys(String rows) {
        long id = tarn.begin("a", 100, begin -> {});
        tarn.seal("a", id, rows, seal -> seal.setKeySketch(new KeySketch().toBytes()));
        tarn.serve("a", id);
    }

    private List<String> keptRows() {
        return tarn.dataset("a").getVersionsList().stream()
                .map(version -> tarn.rows("a", version))
                .toList();
    }
}
