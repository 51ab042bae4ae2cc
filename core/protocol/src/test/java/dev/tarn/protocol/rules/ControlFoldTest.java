package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.Activate;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClaimRegion;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Found;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.PinCut;
import dev.tarn.proto.Place;
import dev.tarn.proto.Push;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.SetDrained;
import dev.tarn.proto.TryPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.FormatGate;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.OldPushes;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ControlFoldTest {
    private static final List<String> REGIONS = List.of("east", "central", "west");
    private static final Nothing NOTHING = Nothing.getDefaultInstance();

    private ClusterState state;

    @BeforeEach
    void start() {
        start(REGIONS);
    }

    private void start(List<String> regions) {
        state = ControlFold.EMPTY;
        regions.forEach(region -> fold(claim(region, 1, regions)));
        run(create("people", 7));
    }

    @Test
    void numbersAreGivenAtActivationAndAnOvertakenPushIsAborted() {
        run(begin(1, 100, 10));
        run(begin(2, 200, 20));
        run(begin(3, 300, 30));
        finish(2);
        assertThat(current().getNumber()).isEqualTo(1);
        assertThatThrownBy(() -> run(seal(1, 1000))).hasMessageContaining("Version 1 overtook it");
        finish(3);
        assertThat(dataset().getVersionsList()).extracting(Version::getPushId).containsExactly(2L, 3L);
        assertThat(dataset().getTrimList()).containsExactly(20L, 20L);
        assertThatThrownBy(() -> run(begin(4, 299, 40))).hasMessageContaining("before version 2");
        Command.Builder byCut = begin(4, 299, 29);
        byCut.getBeginPushBuilder().setTaken(true);
        assertThatThrownBy(() -> run(byCut)).hasMessageContainingAll("The cut was taken before", "Take a new one");
    }

    @Test
    void eachRegionEndsItsOwnScatteringWhichNeedsTheNewestFormat() {
        Place.Builder place = Place.newBuilder().setDataset("people").setDatasetId(7);
        ClusterState.Builder placed = state.toBuilder();
        REGIONS.forEach(region -> DatasetRules.place(placed, region, place.build()));
        state = placed.build();
        Command.Builder scatter = command().setScatter(NOTHING);
        assertThatThrownBy(() -> FormatGate.requireUnderstood(ControlFold.EMPTY, scatter.build()))
                .hasMessageContaining("needs control format 6");

        run(scatter);
        ClusterState.Builder after = state.toBuilder();
        DatasetRules.place(after, "west", place.build());
        DatasetRules.place(after, "east", place.setScattered(true).build());

        assertThat(after.getDatasetsOrThrow("people").getScatteringInList()).containsExactly("central", "west");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 2, Limits.REPLICAS + 1})
    void tooFewOrTooManyReplicasAreRefused(int replicas) {
        run(command().setSetReplicas(Limits.REPLICAS));
        assertThatThrownBy(() -> run(command().setSetReplicas(replicas))).hasMessageContaining("3 to 21 replicas");
        assertThat(States.replicas(dataset().getSpec())).isEqualTo(Limits.REPLICAS);
    }

    @Test
    void eventsThatAPushOfTheFirstFormatMayHaveAreRefusedWhileItIsKept() {
        run(begin(1, 100, 10));
        finish(1);
        Found.Builder found = Found.newBuilder().setLogId(1);
        found.getMembersBuilder().addAllServingRegions(REGIONS);
        fold(ControlFold.record(found.build()));

        assertThat(OldPushes.refusalOfEvent(state, "people", 99).orElseThrow()).hasMessageContaining("Push it again");
        assertThat(OldPushes.refusalOfEvent(state, "people", 100)).isEmpty();

        run(begin(2, 200, 20));
        finish(2);
        assertThat(OldPushes.refusalOfEvent(state, "people", 99))
                .as("while a rollback could serve it")
                .isPresent();
        run(begin(4, 250, 25));
        finish(4);
        assertThat(OldPushes.refusalOfEvent(state, "people", 99)).isEmpty();

        state = state.toBuilder().setRaisedFormat(3).build();
        Command.Builder restore = begin(3, 300, 30);
        restore.getBeginPushBuilder().getExportedBuilder().setAsOfMs(300).setEventsUnknownBeforeMs(100);
        run(restore);
        finish(3);
        assertThat(OldPushes.refusalOfEvent(state, "people", 99))
                .as("after a restore of such a push")
                .isPresent();
        assertThat(OldPushes.refusalOfEvent(state, "people", 100)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void anAbortedCanaryLeavesAVersionOfTheFirstFormatItsWayBack(int format) {
        run(begin(1, 100, 10));
        finish(1);
        run(begin(2, 200, 20));
        finish(2);
        Found.Builder found = Found.newBuilder().setLogId(1);
        found.getMembersBuilder().addAllServingRegions(REGIONS);
        fold(ControlFold.record(found.build(), 2));
        if (format == 3) {
            fold(ControlFold.RAISE_FORMAT);
        }
        run(begin(3, 300, 30));
        Command.Builder held = seal(3, 1000);
        held.getSealPushBuilder().setHold(true);
        run(held);
        run(command().setTryPush(TryPush.newBuilder().setPushId(3).setRegion("west")));
        REGIONS.forEach(region -> heartbeat(region, 3L));
        activate(3);
        run(command().setAbortPush(AbortPush.newBuilder().setPushId(3)));

        if (format == 3) {
            run(command().setRollBackFrom(4));
            assertThat(current().getPushId()).isEqualTo(1);
        } else {
            assertThat(current().hasPreviousPush())
                    .as("as release 0.2.0 folds it")
                    .isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 25, true", "3, 24, false", "2, 25, false"})
    void anAcceptedLossKeepsAnEarlierCheckpointOnlyIfItsWritesCantChange(int format, long servedCut, boolean kept) {
        Found.Builder found = Found.newBuilder().setLogId(1);
        found.getMembersBuilder().addAllServingRegions(REGIONS);
        fold(ControlFold.record(found.build()));
        state = state.toBuilder().setRaisedFormat(format).build();
        run(begin(1, 100, 10));
        finish(1);
        Command.Builder checkpoint = begin(2, 200, 20);
        checkpoint.getBeginPushBuilder().setCheckpointOf(1);
        run(checkpoint);
        Command.Builder seal = seal(2, 1000);
        seal.getSealPushBuilder().addAllMinPosition(List.of(25L, 25L));
        run(seal);
        REGIONS.forEach(region -> heartbeat(region, 2L));
        activate(2);
        state = state.toBuilder().setRaisedFormat(3).build();
        run(begin(3, 300, servedCut));
        finish(3);

        run(command().setAcceptLoss(NOTHING));

        assertThat(dataset().getVersionsList())
                .extracting(Version::getPushId)
                .isEqualTo(kept ? List.of(2L, 3L) : List.of(3L));
    }

    @Test
    void anAcceptedLossLeadsRollbacksToThePushBeneathAnEarlierCheckpoint() {
        Found.Builder found = Found.newBuilder().setLogId(1);
        found.getMembersBuilder().addAllServingRegions(REGIONS);
        // Only format 3 kept a push beside its checkpoint once another had replaced that.
        fold(ControlFold.record(found.build(), 3));
        Dataset.Builder keepsThree = dataset().toBuilder();
        keepsThree.getSpecBuilder().setKeep(3);
        state = state.toBuilder().putDatasets("people", keepsThree.build()).build();
        run(begin(1, 100, 10));
        finish(1);
        run(checkpoint(2, 1));
        Command.Builder seal = seal(2, 1000);
        seal.getSealPushBuilder().addAllMinPosition(List.of(90L, 90L));
        run(seal);
        REGIONS.forEach(region -> heartbeat(region, 2L));
        activate(2);
        run(begin(3, 1000, 100));
        finish(3);
        fold(ControlFold.RAISE_FORMAT);

        run(command().setAcceptLoss(NOTHING));

        assertThat(dataset().getVersionsList()).extracting(Version::getPushId).containsExactly(1L, 3L);
        run(command().setRollBackFrom(4));
        assertThat(current().getPushId()).isOne();
    }

    @Test
    void anExportKeepsItsEventTimesWhateverItIsPushedAsOf() {
        Found.Builder found = Found.newBuilder().setLogId(1);
        found.getMembersBuilder().addAllServingRegions(REGIONS);
        fold(ControlFold.record(found.build()));
        run(command().setOpenStream(NOTHING));
        Command.Builder restore = begin(1, 300, 30);
        restore.getBeginPushBuilder().getExportedBuilder().setAsOfMs(400).setEventsFromMs(100);
        run(restore);

        Push push = state.getDatasetsOrThrow("people").getPushes(0);
        assertThat(push.getEventsFromMs()).isEqualTo(100);
        assertThat(push.getAsOfMs()).isEqualTo(300);
    }

    @Test
    void eventsAreRefusedForAPushThatRunsAcrossTheUpgrade() {
        assertRefusesEventsOfAPushAcross(ControlFold.FORMAT);
    }

    @Test
    void eventsAreRefusedForAPushThatRanAcrossTheUpgradeToTheSecondFormat() {
        assertRefusesEventsOfAPushAcross(0);
    }

    @Test
    void aStreamFromBeforeTheFourthFormatMayHaveEventTimes() {
        run(command().setOpenStream(Nothing.getDefaultInstance()));
        assertRefusesEventsOfAPushAcross(ControlFold.FORMAT);
        assertThat(state.getDatasetsOrThrow("people").getTakesEventTimes()).isTrue();
    }

    /** Either release ends format 1 with a record of format 2. Only 0.2.0 names no format that it knows. */
    private void assertRefusesEventsOfAPushAcross(int knownFormat) {
        run(begin(1, 100, 10));
        Found.Builder found = Found.newBuilder().setLogId(1).setKnownFormat(knownFormat);
        found.getMembersBuilder().addAllServingRegions(REGIONS);
        fold(ControlFold.record(found.build(), 2));
        run(command().setTouchPush(1));
        fold(ControlFold.RAISE_FORMAT);

        assertThat(OldPushes.refusalOfEvent(state, "people", 99))
                .as("the refusal of an event that the push may have")
                .isPresent();
        finish(1);
        assertThat(OldPushes.refusalOfEvent(state, "people", 99)).isPresent();
        assertThat(OldPushes.refusalOfEvent(state, "people", 100)).isEmpty();
    }

    @Test
    void aDeletionStaysOnRecordHoweverManyFollow() {
        fold(ControlFold.record(Found.newBuilder().setLogId(1).build()));
        for (long id = 100; id < 3_000; id++) {
            Command.Builder create = create("passing", id);
            run(create);
            run(create.setDeleteDataset(NOTHING));
        }
        assertThat(state.getDatasetsMap()).containsOnlyKeys("people");
        assertThat(state.getRetiredIdsList()).hasSize(2_900).startsWith(100L);
    }

    @Test
    void aCheckpointGivesWayToPushesAndRollbacks() {
        run(begin(1, 100, 10));
        assertThatThrownBy(() -> run(checkpoint(20, 0))).hasMessageContaining("on its way");
        finish(1);
        assertThatThrownBy(() -> run(checkpoint(20, 0))).hasMessageContaining("Another version");
        run(checkpoint(20, 1));
        run(begin(2, 200, 20));
        assertThatThrownBy(() -> run(seal(20, 1000))).hasMessageContaining("A push began");
        finish(2);
        run(checkpoint(21, 2));
        run(command().setRollBackFrom(2));
        assertThatThrownBy(() -> run(seal(21, 1000))).hasMessageContaining("rolled back");
    }

    @Test
    void aCheckpointIsServedOnlyFromThePositionThatItsBaseShows() {
        run(checkpoint(20, 0));
        Command.Builder seal = seal(20, 1000);
        seal.getSealPushBuilder().addMinPosition(95).addMinPosition(99);
        run(seal);
        finish(20);
        assertThat(current().getCutList()).containsExactly(90L, 90L);
        assertThat(current().getMinPositionList()).containsExactly(95L, 99L);
    }

    @Test
    void aRollbackIsANewNumberAndASecondOneIsRefused() {
        run(begin(1, 100, 10));
        finish(1);
        assertThatThrownBy(() -> run(command().setRollBackFrom(1))).hasMessageContaining("no earlier push");
        run(begin(2, 200, 20));
        finish(2);
        run(command().setRollBackFrom(2));
        run(command().setRollBackFrom(2));
        assertThat(current().getNumber()).isEqualTo(3);
        assertThat(current().getCutList()).containsExactly(10L, 10L);
        assertThat(current().getMinPositionList()).containsExactly(20L, 20L);
        assertThatThrownBy(() -> run(command().setRollBackFrom(3))).hasMessageContaining("already a rollback");
        run(begin(3, 150, 15));
        finish(3);
        run(command().setRollBackFrom(4));
        assertThat(current().getPushId()).isEqualTo(1);
    }

    @Test
    void anAsOfTimeIsNeverGuessedOnceWritesAreStreamed() {
        Command.Builder unsaid = begin(1, 500, 4);
        unsaid.getBeginPushBuilder().clearAsOf();
        run(unsaid);
        run(command().setOpenStream(NOTHING));
        finish(1);
        assertThat(current().getCutList()).containsExactly(4L, 4L);
        unsaid.getBeginPushBuilder().setPushId(2);
        assertThatThrownBy(() -> run(unsaid)).hasMessageContaining("--as-of");

        run(begin(3, 100, 0));
        finish(3);
        assertThat(current().getCutList()).containsExactly(4L, 4L);
    }

    @Test
    void activationNeedsEveryHealthyRegionAndTwo() {
        run(begin(1, 100, 10));
        run(seal(1, 1000));
        heartbeat("east", 1L);
        heartbeat("central", 1L);
        assertThatThrownBy(() -> activate(1)).hasMessageContaining("not ready");
        IntStream.range(0, 30).forEach(i -> heartbeat("east", 1L));
        assertThat(States.healthyRegions(state)).containsExactly("east");
        assertThatThrownBy(() -> activate(1)).hasMessageContaining("not ready");
        assertThatThrownBy(() -> run(command()
                        .setDrainRegion(SetDrained.newBuilder().setName("east").setDrained(true))))
                .hasMessageContaining("no other region");
        heartbeat("central", 1L);
        activate(1);
    }

    @Test
    void aOneRegionClusterActivatesAlone() {
        start(List.of("east"));
        run(begin(1, 100, 10));
        finish(1);
        assertThat(current().getNumber()).isEqualTo(1);
    }

    @Test
    void aSuspectPushNeedsConfirmingAndAHeldOneReleasing() {
        run(begin(1, 100, 10));
        finish(1);
        run(begin(2, 200, 20));
        for (long keys : List.of(0L, 499L, 4001L)) {
            assertThatThrownBy(() -> run(seal(2, keys))).hasMessageContaining("--confirm=");
        }
        Command.Builder seal = seal(2, 0);
        seal.getSealPushBuilder().setConfirmed(true).setHold(true);
        run(seal);
        REGIONS.forEach(region -> heartbeat(region, 2L));
        assertThatThrownBy(() -> activate(2)).hasMessageContaining("not ready");
        run(command().setReleasePush(2));
        run(seal);
        activate(2);
    }

    @Test
    void aDeposedControllerChangesNothing() {
        fold(claim("east", 2, REGIONS));
        assertThatThrownBy(() -> heartbeat("east")).hasMessageContaining("is over");
        assertThatThrownBy(() -> fold(claim("east", 2, REGIONS))).hasMessageContaining("first");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "..", "a:b", "a/b", "a b", "-a", "é"})
    void refusesBadNames(String name) {
        assertThatThrownBy(() -> run(create(name, 8))).hasMessageContaining("can't name a dataset");
    }

    @Test
    void aLateCommandNeverTouchesANewerDatasetOfTheSameName() {
        assertThatThrownBy(() -> run(create("people", 8))).hasMessageContaining("already exists");
        run(command().setDeleteDataset(NOTHING));
        assertThatThrownBy(() -> run(create("people", 7))).hasMessageContaining("used before");
        run(create("people", 8));
        run(command().setDeleteDataset(NOTHING));
        assertThatThrownBy(() -> run(command().setOpenStream(NOTHING))).hasMessageContaining("was deleted");
        assertThat(dataset().getId()).isEqualTo(8);
    }

    @Test
    void randomHistoriesKeepTheRulesAndEveryRecordIsIdempotent() {
        long versions = 0;
        for (int seed = 0; seed < 200; seed++) {
            start();
            Random random = new Random(seed);
            for (int step = 0; step < 400; step++) {
                ControlRecord record = randomRecord(random, step);
                Dataset before = dataset();
                state = ControlFold.apply(state, state.getNextOffset(), record).state();
                checkStep(before, dataset());
                Dataset twice = ControlFold.apply(state, state.getNextOffset(), record)
                        .state()
                        .getDatasetsOrThrow("people");
                assertThat(untouched(twice)).isEqualTo(untouched(dataset()));
            }
            versions += current().getNumber();
        }
        assertThat(versions).isGreaterThan(1000);
    }

    @Test
    void aResultLeavesTheStateThatItsRequestsRulesWould() throws Exception {
        long versions = 0;
        for (int seed = 0; seed < 40; seed++) {
            startInNewestFormat();
            Random random = new Random(seed);
            for (int step = 0; step < 400; step++) {
                ControlRecord request = randomRecord(random, step);
                ControlFold.Outcome direct = ControlFold.apply(state, state.getNextOffset(), request);
                if (Ruling.isNeeded(state, request) && direct.rejection() == null) {
                    fold(ControlRecord.parseFrom(
                            new Ruling(state).add(request).record().toByteString()));
                    assertThat(unrevised(state)).isEqualTo(unrevised(direct.state()));
                } else {
                    state = direct.state();
                }
            }
            versions += current().getNumber();
        }
        assertThat(versions).isGreaterThan(200);
    }

    @Test
    void aResultCountsOnlyWhileWhatItRestsOnIsUnchanged() {
        startInNewestFormat();
        ControlRecord first = result(begin(1, 100, 10));
        ControlRecord rival = result(begin(2, 100, 10));
        ControlRecord other = result(create("other", 8));
        ControlRecord twin = result(create("other", 9));
        ControlRecord abandoned = result(create("third", 10));
        ControlRecord east = result(
                command().setDrainRegion(SetDrained.newBuilder().setName("east").setDrained(true)));
        ControlRecord west = result(
                command().setDrainRegion(SetDrained.newBuilder().setName("west").setDrained(true)));
        heartbeat("east", 5L);
        fold(decision("east", Decision.newBuilder().setRetireId(10)));
        List.of(first, other, east).forEach(this::fold);
        assertThat(state.getRegionsOrThrow("east").getDrained()).isTrue();
        assertThat(state.getRegionsOrThrow("east").getProgress().getReadyPushesList())
                .containsExactly(5L);
        run(create("other", 8).setDeleteDataset(NOTHING));
        for (ControlRecord late : List.of(first, rival, twin, west)) {
            assertThatThrownBy(() -> fold(late)).hasMessageContaining("keeps changing");
        }
        assertThatThrownBy(() -> fold(abandoned)).hasMessageContaining("used before");
    }

    @Test
    void aResultFromALostEndOrADeposedControllerIsRejected() {
        startInNewestFormat();
        ControlRecord inTerm = result(begin(1, 100, 10).setTermRegion("east").setTerm(1));
        fold(claim("central", 2, REGIONS));
        ClusterState kept = state;
        fold(claim("west", 2, REGIONS));
        ControlRecord lost = result(begin(1, 100, 10));
        state = kept;
        heartbeat("east");
        fold(claim("east", 2, REGIONS));
        assertThatThrownBy(() -> fold(lost)).hasMessageContaining("keeps changing");
        assertThatThrownBy(() -> fold(inTerm)).hasMessageContaining("is over");
    }

    @Test
    void aLaterReleasesFieldIsAppliedWithoutBeingKnown() {
        startInNewestFormat();
        for (long value : List.of(1L, 2L)) {
            ControlRecord.Builder record = result(command().setOpenStream(NOTHING)).toBuilder();
            var changed = record.getResultBuilder().getDatasetsBuilder(0);
            changed.getEditBuilder().addReplaced(9999);
            changed.getValuesBuilder()
                    .setUnknownFields(UnknownFieldSet.newBuilder()
                            .mergeVarintField(9999, (int) value)
                            .build());
            fold(record.build());
            assertThat(dataset().getUnknownFields().getField(9999).getVarintList())
                    .containsExactly(value);
        }
    }

    @Test
    void aCutThatHasBeenPassedIsNotPinned() {
        startInNewestFormat();
        run(begin(1, 100, 10));
        finish(1);
        PinCut.Builder pin = PinCut.newBuilder().addCut(9).addCut(10).setValidMs(1000);
        assertThatThrownBy(() -> run(command().setPinCut(pin))).hasMessageContaining("Take a new one");
        run(command().setPinCut(pin.setCut(0, 10)));
        assertThat(dataset().getPinsCount()).isOne();
    }

    @Test
    void patchesStopAtTheirLimitAndLeaveThePreviousFullPushItsPlace() {
        startInNewestFormat();
        run(begin(101, 101, 101));
        run(seal(101, 999));
        REGIONS.forEach(region -> heartbeat(region, 101L));
        activate(101);
        for (int push = 102; push <= 102 + Limits.PATCHES; push++) {
            run(push == 102 ? begin(push, push, push) : patch(push));
            finish(push);
        }
        assertThatThrownBy(() -> run(patch(500))).hasMessageContaining("Push all rows");
        assertThat(dataset().getVersionsList())
                .extracting(Version::getPatchesCount)
                .containsExactly(0, 254, 255, 256);
        assertThat(dataset().getTrim(0)).isEqualTo(101);
        run(begin(501, 344, 344));
        finish(501, 1001);
        assertThat(current().getPatchesList()).hasSize(14).startsWith(345L);
        run(begin(502, 600, 600));
        finish(502, 1002);
        assertThat(current().getPatchesList()).isEmpty();
        assertThat(States.neededPushes(dataset())).hasSize(16);
    }

    private static Command.Builder patch(long push) {
        Command.Builder command = begin(push, push, push);
        command.getBeginPushBuilder().setPatch(true);
        return command;
    }

    @Test
    void aRulingSaysWhenItHasMadeAVersion() {
        startInNewestFormat();
        run(begin(1, 100, 10));
        REGIONS.forEach(region -> heartbeat(region, 1L));
        Ruling ruling = new Ruling(state).add(ControlFold.record(seal(1, 1000).build()));
        assertThat(ruling.makesVersion()).isFalse();
        assertThat(ruling.add(activation(1)).makesVersion()).isTrue();
    }

    @Test
    void checkpointsGiveAGroupNoWayBackToItself() {
        startInNewestFormat();
        run(begin(1, 100, 10));
        finish(1);
        run(create("other", 8));
        Command.Builder group =
                Command.newBuilder().setDataset("group").addMembers("people").addMembers("other");
        run(group.setCreateGroup(NOTHING));
        for (String name : List.of("other", "people")) {
            long push = name.equals("other") ? 20 : 21;
            run(checkpoint(push, current().getNumber()).setDataset(name).clearDatasetId());
            Command.Builder seal = seal(push, 1000).setDataset(name).clearDatasetId();
            seal.getSealPushBuilder().addAllMinPosition(List.of(90L, 90L));
            run(seal);
            REGIONS.forEach(region -> heartbeat(region, push));
            fold(decision(
                    "east",
                    Decision.newBuilder()
                            .setActivate(Activate.newBuilder().setDataset(name).setPushId(push))));
        }
        assertThatThrownBy(() -> run(group.setRollBackFrom(2))).hasMessageContaining("no earlier push");
    }

    private void startInNewestFormat() {
        start();
        Found.Builder found = Found.newBuilder().setLogId(1);
        found.getMembersBuilder().addAllServingRegions(REGIONS);
        fold(ControlFold.record(found.build()));
    }

    private ControlRecord result(Command.Builder command) {
        return new Ruling(state).add(ControlFold.record(command.build())).record();
    }

    private static ClusterState unrevised(ClusterState state) {
        return state.toBuilder()
                .putDatasets(
                        "people",
                        state.getDatasetsOrThrow("people").toBuilder()
                                .clearUnchangedFrom()
                                .build())
                .build();
    }

    private ControlRecord randomRecord(Random random, int step) {
        List<Long> running = dataset().getPushesList().stream()
                .filter(States::running)
                .map(Push::getId)
                .toList();
        long push = running.isEmpty() ? 1 : running.get(random.nextInt(running.size()));
        return switch (random.nextInt(12)) {
            case 0, 1 ->
                ControlFold.record(begin(100 + step, step - random.nextInt(40), Math.max(0, step - random.nextInt(40)))
                        .build());
            case 2, 3 -> ControlFold.record(seal(push, 1000).build());
            case 4 ->
                ControlFold.record(command()
                        .setAbortPush(AbortPush.newBuilder().setPushId(push))
                        .build());
            case 5 ->
                ControlFold.record(command()
                        .setRollBackFrom(current().getNumber() - random.nextInt(2))
                        .build());
            case 6, 7 -> activation(push);
            default ->
                decision(
                        REGIONS.get(random.nextInt(3)),
                        Decision.newBuilder()
                                .setHeartbeat(RegionProgress.newBuilder().addAllReadyPushes(running)));
        };
    }

    private static void checkStep(Dataset before, Dataset after) {
        Version was = States.currentVersion(before);
        Version now = States.currentVersion(after);
        assertThat(after.getTrim(0)).isGreaterThanOrEqualTo(before.getTrim(0));
        assertThat(after.getVersionsList()).allMatch(version -> version.getCut(0) >= after.getTrim(0));
        assertThat(States.neededPushes(after)).allMatch(push -> push.getCut(0) >= after.getTrim(0));
        assertThat(after.getPushesCount() - States.neededPushes(after).size()).isLessThanOrEqualTo(8);
        if (!now.equals(was)) {
            assertThat(now.getNumber()).isEqualTo(was.getNumber() + 1);
            assertThat(after.getVersionsList()).containsExactly(was, now);
            assertThat(now.getMinPosition(0)).isEqualTo(Math.max(was.getMinPosition(0), now.getCut(0)));
            assertThat(States.push(after, now.getPushId()).orElseThrow().hasManifest())
                    .isTrue();
            assertThat(
                            now.getRollback()
                                    ? !was.getRollback()
                                    : now.getCut(0) >= was.getCut(0) && now.getAsOfMs() >= was.getAsOfMs())
                    .isTrue();
        }
    }

    private static Dataset untouched(Dataset dataset) {
        Dataset.Builder copy = dataset.toBuilder();
        copy.getPushesBuilderList().forEach(Push.Builder::clearTouchedOffset);
        return copy.build();
    }

    private static ControlRecord claim(String region, long term, List<String> regions) {
        return ControlFold.record(ClaimRegion.newBuilder()
                .setRegion(region)
                .setTerm(term)
                .addAllClusterRegions(regions)
                .build());
    }

    private static ControlRecord decision(String region, Decision.Builder decision) {
        return ControlFold.record(decision.setRegion(region).setTerm(1).build());
    }

    private static ControlRecord activation(long push) {
        return decision(
                "east",
                Decision.newBuilder()
                        .setActivate(Activate.newBuilder().setDataset("people").setPushId(push)));
    }

    private static Command.Builder command() {
        return Command.newBuilder().setDataset("people").setDatasetId(7);
    }

    private static Command.Builder create(String name, long id) {
        return Command.newBuilder()
                .setDataset(name)
                .setDatasetId(id)
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(2)));
    }

    private static Command.Builder begin(long push, long asOfMs, long cut) {
        return command()
                .setBeginPush(BeginPush.newBuilder()
                        .setPushId(push)
                        .setTimeMs(asOfMs)
                        .setResolvedAsOfMs(asOfMs)
                        .addCut(cut)
                        .addCut(cut));
    }

    private static Command.Builder checkpoint(long push, long ofVersion) {
        Command.Builder command = begin(push, 900, 90);
        command.getBeginPushBuilder().setCheckpointOf(ofVersion);
        return command;
    }

    private static Command.Builder seal(long push, long keys) {
        return command()
                .setSealPush(SealPush.newBuilder()
                        .setPushId(push)
                        .setManifest(Manifest.newBuilder()
                                .addPartitions(PartitionManifest.newBuilder().setKeys(keys))
                                .addPartitions(PartitionManifest.getDefaultInstance())));
    }

    private void finish(long push) {
        finish(push, 1000);
    }

    private void finish(long push, long keys) {
        run(seal(push, keys));
        state.getRegionsMap().keySet().forEach(region -> heartbeat(region, push));
        activate(push);
    }

    private void heartbeat(String region, Long... ready) {
        fold(decision(
                region,
                Decision.newBuilder().setHeartbeat(RegionProgress.newBuilder().addAllReadyPushes(List.of(ready)))));
    }

    private void activate(long push) {
        fold(activation(push));
    }

    private void run(Command.Builder command) {
        fold(ControlFold.record(command.build()));
    }

    private void fold(ControlRecord request) {
        ControlRecord record =
                Ruling.isNeeded(state, request) ? new Ruling(state).add(request).record() : request;
        ControlFold.Outcome outcome = ControlFold.apply(state, state.getNextOffset(), record);
        state = outcome.state();
        if (outcome.rejection() != null) {
            throw outcome.rejection();
        }
    }

    private Dataset dataset() {
        return state.getDatasetsOrThrow("people");
    }

    private Version current() {
        return States.currentVersion(dataset());
    }
}
